//! Has the catalog note what [feeds](Feeds) a table, before its points are saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_catalog::{Change, Feed, Feeds};
use trefoil_cluster::Settings;
use trefoil_model::{ErrorKind, NAME_BYTES, Result, Rows, ShardKey, TableKind, Tag, cut_name};
use trefoil_query::Engine;
use trefoil_sql::{Query, off_the_reactor};

use super::Load;
use crate::replacements::{named_in, read_by};

pub(super) fn hash(words: &[&str]) -> ShardKey {
    ShardKey::of(&Vec::from_iter(words.iter().map(|&it| Tag::from(it))))
}

/// Whether a longer name can be cut to the same as this.
pub(super) fn is_long(name: &str) -> bool {
    name.len() + char::MAX.len_utf8() > NAME_BYTES
}

/// The entry in [`Feeds::names`] for the long name of a column, or else of its table.
pub(super) fn long_name(column: Option<usize>, name: &str) -> (ShardKey, ShardKey) {
    (hash(&[&column.map_or(String::new(), |at| at.to_string()), cut_name(name)]), hash(&[name]))
}

impl Load {
    /// Notes the buckets of the points that a query is about to copy to the table.
    pub(crate) async fn inherit_feeds(
        &self,
        engine: &Arc<Engine>,
        query: &Query,
        settings: &Settings,
    ) -> Result<()> {
        let snapshot = &self.snapshot;
        if self.table.declaration.kind != TableKind::Readings
            || self.table.query().is_some()
            || snapshot.catalog.tables.values().all(|it| it.lineage.feeds.buckets.is_empty())
        {
            return Ok(());
        }
        let changes =
            |sources: BTreeSet<(_, Option<usize>)>| {
                let tables = sources.into_iter().filter(|it| it.1.is_none());
                Vec::from_iter(tables.filter_map(|it| {
                    snapshot.catalog.passing_on_feeds(it.0, self.id, snapshot.stamp)
                }))
            };
        let by_names = changes(named_in(&query.text, snapshot));
        if by_names.is_empty() {
            return Ok(());
        }
        for change in read_by(engine, query, settings, snapshot).await.map_or(by_names, changes) {
            self.cluster.change(change).await?;
        }
        Ok(())
    }

    /// Saves the rows of these lines. Returns the lines that could change no value, because of another bucket.
    pub(super) async fn save_points(
        &mut self,
        mut rows: Rows,
        lines: &[u32],
        bucket: Option<ShardKey>,
        names: &BTreeMap<ShardKey, ShardKey>,
    ) -> Result<Vec<usize>> {
        let mut in_doubt = None;
        let outcome = async {
            loop {
                let shared = self.feed(&rows, bucket, names.clone()).await?;
                for &row in &shared {
                    rows.rounded.numbers.resize(lines.len(), 0);
                    (rows.rounded.numbers[row], rows.rounded.skips_collisions) = (lines[row], true);
                }
                let again = self.held.bucket.map(|it| (it, rows.clone()));
                let Err(error) = self.save_keeping_memory(rows).await else {
                    return Ok(shared.into_iter().map(|row| lines[row] as usize).collect());
                };
                // They are judged again if another bucket has come meanwhile.
                let Some(((bucket, rivals), same)) = again else { return Err(error) };
                if !matches!(error.kind, ErrorKind::Conflict | ErrorKind::OutcomeUnknown)
                    || self.refresh().await.is_err()
                    || self.snapshot.catalog.tables[&self.id].lineage.feeds.rivals_of(bucket)
                        <= rivals
                {
                    return Err(error);
                } else if error.kind == ErrorKind::OutcomeUnknown {
                    in_doubt = Some(error);
                }
                rows = same;
            }
        };
        outcome.await.map_err(|error| in_doubt.unwrap_or(error))
    }

    /// Notes the bucket and the long names of some points. Returns those whose keys another bucket may have.
    async fn feed(
        &mut self,
        rows: &Rows,
        bucket: Option<ShardKey>,
        names: BTreeMap<ShardKey, ShardKey>,
    ) -> Result<Vec<usize>> {
        if rows.is_empty() || bucket.is_none() && names.is_empty() {
            return Ok(Vec::new());
        }
        let keys = &rows.keys;
        let (hashes, feed) = off_the_reactor(rows.len(), || {
            let hashes = Vec::from_iter(
                keys.tags
                    .iter()
                    .map(|tag| Vec::from_iter(tag.dictionary.iter().map(|it| ShardKey::of([it])))),
            );
            // A dictionary also has the values of refused lines.
            let used = |(tag, all): (usize, &Vec<ShardKey>)| {
                let mut is_used = vec![false; all.len()];
                keys.rows().for_each(|row| is_used[keys.code(tag, row) as usize] = true);
                BTreeSet::from_iter(all.iter().zip(is_used).filter(|it| it.1).map(|it| *it.0))
            };
            let feed = bucket.map(|it| Feed::new(it, hashes.iter().enumerate().map(used)));
            (hashes, feed)
        });
        let new = Arc::new(Feeds { buckets: feed.into_iter().collect(), names });
        let noted = self.noted(&new, keys.times.iter().fold(i64::MIN, |a, &b| a.max(b))).await?;
        let others = Vec::from_iter(new.buckets.iter().flat_map(|it| noted.beside(it)));
        let is_shared = |&(burst, row): &(usize, usize)| {
            let tag = |at: usize| hashes[at][keys.code(at, (burst, row)) as usize];
            others.iter().any(|it| it.may_have(keys.times[burst], tag))
        };
        let shared: Vec<usize> = off_the_reactor(rows.len() * others.len(), || {
            keys.rows().filter(is_shared).map(|it| it.1).collect()
        });
        let bucket = bucket.filter(|_| shared.len() < rows.len());
        self.held.bucket = bucket.map(|it| (it, noted.rivals_of(it)));
        Ok(shared)
    }

    /// The table's feeds, once they cover `new` as far as this time.
    async fn noted(&mut self, new: &Arc<Feeds>, last_time: i64) -> Result<Arc<Feeds>> {
        let (cluster, id) = (&self.cluster, self.id);
        let covering = || {
            let feeds = cluster.catalog().tables.get(&id)?.lineage.feeds.clone();
            feeds.cover(new, last_time).then_some(feeds)
        };
        if let Some(feeds) = covering() {
            return Ok(feeds);
        }
        cluster.change(Change::Feed(id, new.clone())).await?;
        covering().ok_or_else(|| ErrorKind::Conflict.error("another request has changed the table"))
    }
}
