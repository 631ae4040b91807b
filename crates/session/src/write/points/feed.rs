//! Has the catalog note what [feeds](Feeds) a table, before its points are saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::ScalarValue;
use trefoil_catalog::{Change, Feed, Feeds, TableEntry};
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{
    ErrorKind, Keys, NAME_BYTES, Result, Rows, ShardKey, Table, TableId, TableKind, Tag, cut_name,
};
use trefoil_plan::provenance;
use trefoil_query::Engine;
use trefoil_sql::{Query, off_the_reactor};

use super::Load;
use crate::replacements::{behind, named_in};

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

/// The tags by which feeds tell series apart, each with the hashes of its dictionary. They take no notice of added ones.
fn tag_hashes(table: &Table, keys: &Keys) -> Vec<(usize, Vec<ShardKey>)> {
    let hashes =
        |tag: usize| keys.tags[tag].dictionary.iter().map(|it| ShardKey::of([it])).collect();
    table.first_tags().map(|tag| (tag, hashes(tag))).collect()
}

/// Those of the `hashes` that some row has. A dictionary also has the values of refused lines.
fn used_values(keys: &Keys, hashes: &[(usize, Vec<ShardKey>)]) -> Vec<BTreeSet<ShardKey>> {
    let used = |(tag, all): &(usize, Vec<ShardKey>)| {
        let mut is_used = vec![false; all.len()];
        keys.rows().for_each(|row| is_used[keys.code(*tag, row) as usize] = true);
        BTreeSet::from_iter(all.iter().zip(is_used).filter(|it| it.1).map(|it| *it.0))
    };
    hashes.iter().map(used).collect()
}

impl Load {
    /// Notes the buckets and the names of the points that a query is about to copy to these columns of the table.
    ///
    /// Points that keep their keys keep both. The buckets of any others are [noted](Self::note_copied) as they come.
    pub(crate) async fn inherit_feeds(
        &mut self,
        engine: &Arc<Engine>,
        (query, parameters): (&Query, &[ScalarValue]),
        columns: &[usize],
        settings: &Settings,
    ) -> Result<()> {
        let snapshot @ Snapshot { catalog, stamp } = &self.snapshot.clone();
        let is_fed = |entry: &&Arc<TableEntry>| *entry.lineage.feeds != Feeds::default();
        let fed = |sources: BTreeSet<(TableId, Option<usize>)>| {
            let tables = sources.into_iter().filter(|it| it.1.is_none());
            Vec::from_iter(tables.filter_map(|it| catalog.tables.get(&it.0)).filter(is_fed))
        };
        if self.table.query().is_some()
            || !catalog.tables.values().any(|it| is_fed(&it))
            || fed(named_in(&query.text, snapshot)).is_empty()
        {
            return Ok(());
        }
        let types = Vec::from_iter(parameters.iter().map(|it| Some(it.data_type())));
        let settings = Settings { plan_cache: false, ..settings.clone() };
        let described = engine.prepare(query, &types, &settings).await?;
        let origin = |column: &usize| {
            provenance::origin(described.schema.field(columns.iter().position(|it| it == column)?))
        };
        let mut buckets = BTreeSet::new();
        for source in fed(behind(&described.sources, snapshot)) {
            let of_source = |column| origin(column).filter(|it| it.0 == source.id).map(|it| it.1);
            let in_order = source.table.tags_in_key_order();
            let tag = |tag: usize| {
                in_order.iter().position(|&it| Some(it) == of_source(&self.table.tags[tag]))
            };
            match self.table.first_tags().map(tag).collect::<Option<Vec<_>>>() {
                Some(tags) if of_source(&self.table.time) == Some(source.table.time) => {
                    if let Some(change) =
                        catalog.passing_on_feeds(source.id, self.id, &tags, *stamp)
                    {
                        self.cluster.change(change).await?;
                    }
                }
                _ => buckets.extend(source.lineage.feeds.buckets.iter().map(Feed::bucket)),
            }
        }
        self.copied_bucket = buckets.first().map(|only| only.filter(|_| buckets.len() == 1));
        Ok(())
    }

    /// Notes copied rows as points of this bucket. With none, they may be any bucket's, and so no line changes them.
    pub(crate) async fn note_copied(
        &mut self,
        rows: &Rows,
        bucket: Option<ShardKey>,
    ) -> Result<()> {
        // An ordinary table only passes the bucket on to copies of its own.
        let has_points = self.table.declaration.kind == TableKind::Readings;
        let last_time = rows.keys.times.iter().copied().max().unwrap_or(i64::MIN);
        let values = off_the_reactor(rows.len(), || {
            if has_points {
                used_values(&rows.keys, &tag_hashes(&self.table, &rows.keys))
            } else {
                Vec::new()
            }
        });
        let until = if has_points && bucket.is_none() { last_time } else { i64::MAX };
        let buckets = vec![Feed::of_copies(bucket, values.into_iter(), until)];
        let new = Arc::new(Feeds { buckets, ..Feeds::default() });
        self.noted(&new, if has_points { last_time } else { i64::MIN }).await.map(drop)
    }

    /// Saves the rows of these lines. Returns the lines that could change no value, because of another bucket.
    pub(super) async fn save_points(
        &mut self,
        points: &Rows,
        lines: &[u32],
        bucket: Option<ShardKey>,
        names: &BTreeMap<ShardKey, ShardKey>,
    ) -> Result<Vec<usize>> {
        let mut in_doubt = None;
        let outcome = async {
            loop {
                let mut rows = points.clone();
                let shared = self.feed(&rows, bucket, names.clone()).await?;
                for &row in &shared {
                    rows.rounded.numbers.resize(lines.len(), 0);
                    (rows.rounded.numbers[row], rows.rounded.skips_collisions) = (lines[row], true);
                }
                let again = self.held.bucket;
                let Err(error) = self.save_keeping_memory(rows, true).await else {
                    return Ok(shared.into_iter().map(|row| lines[row] as usize).collect());
                };
                // They are judged again if another bucket has come meanwhile.
                let Some((bucket, rivals)) = again else { return Err(error) };
                if !matches!(error.kind, ErrorKind::Conflict | ErrorKind::OutcomeUnknown)
                    || self.refresh().await.is_err()
                    || self.snapshot.catalog.tables[&self.id].lineage.feeds.rivals_of(bucket)
                        <= rivals
                {
                    return Err(error);
                } else if error.kind == ErrorKind::OutcomeUnknown {
                    in_doubt = Some(error);
                }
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
            let hashes = tag_hashes(&self.table, keys);
            let feed = bucket.map(|it| Feed::new(it, used_values(keys, &hashes).into_iter()));
            (hashes, feed)
        });
        let new = Arc::new(Feeds { buckets: feed.into_iter().collect(), names });
        let noted = self.noted(&new, keys.times.iter().fold(i64::MIN, |a, &b| a.max(b))).await?;
        let others = Vec::from_iter(new.buckets.iter().flat_map(|it| noted.beside(it)));
        let is_shared = |&(burst, row): &(usize, usize)| {
            let tag = |at: usize| hashes[at].1[keys.code(hashes[at].0, (burst, row)) as usize];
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
    pub(super) async fn noted(&mut self, new: &Arc<Feeds>, last_time: i64) -> Result<Arc<Feeds>> {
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
