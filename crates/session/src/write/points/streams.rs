//! Gives the samples of different streams different keys.
//!
//! A sample's *plain* key has its metric and one tag for each name among its labels. That leaves out the rest of what
//! makes a stream: its unit and its scope's version, which list each label is in, the labels' types and first names, and
//! the labels that are empty or that another of their name hides. Few streams differ only in those.
//!
//! So the first stream that comes with a plain key keeps it, and the table's [feeds](trefoil_catalog::Feeds) note its
//! rest. Any other stream with that key gets one more tag, which says what its own rest is.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use sha2::{Digest, Sha256};
use trefoil_model::{ErrorKind, Result, ShardKey};
use trefoil_sql::literal::excerpt;

use super::feed::hash;
use crate::write::line_protocol::{Point, Value};

/// The tag of a stream whose plain key is another's.
const STREAM_TAG: &str = "trefoil_stream";
/// A label with one of these names gets a prefix.
const OWN_COLUMNS: [&str; 4] = ["time", "metric", "value", STREAM_TAG];
const PREFIX: &str = "label_";
/// The labels whose values are part of a family, with the metric and the names of all labels.
const OF_FAMILY: [&str; 3] = ["otel.scope.name", "service.name", "service.namespace"];
/// A table notes its first series one by one, and then whole families, up to so many entries in all. Streams that come
/// later still are all tagged.
const MOST_NOTED: [usize; 2] = [2048, 8192];
const MOST_WORDS_BYTES: usize = 200;

/// A label, or an attribute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    /// Its name.
    pub name: Box<str>,
    /// Its value, as a tag has it.
    pub value: Box<str>,
    /// Tells values apart that are written alike. It is empty for a text.
    pub form: Box<str>,
}

impl Label {
    /// One whose value is a text.
    pub fn of_text(name: String, value: String) -> Self {
        Self { name: name.into(), value: value.into(), form: Box::default() }
    }

    fn column(&self) -> Cow<'_, str> {
        match OWN_COLUMNS.contains(&&*self.name) {
            true => [PREFIX, &self.name].concat().into(),
            false => Cow::Borrowed(&self.name),
        }
    }
}

/// The labels of a resource, a scope or a point.
pub type Labels = Arc<[Label]>;

/// One value of a metric, as Prometheus and OpenTelemetry have them.
#[derive(Clone, Debug)]
pub struct Sample {
    /// The metric's name.
    pub metric: Arc<str>,
    /// Of two with one name, the later is the tag. Each list may be shared with other samples.
    pub labels: Arc<[Labels]>,
    /// What else makes its stream, in words. Without it, the sample has one list of labels with distinct names.
    pub kind: Option<Arc<str>>,
    /// In the request's unit.
    pub time: i64,
    /// The number, in digits.
    pub value: String,
}

/// A sample whose plain key may be another stream's too. What is hashed here is stored, and so can never change.
pub(super) struct Stream {
    /// The entries for its series and for its family.
    entries: [ShardKey; 2],
    rest: String,
    /// The part of that which a person can use.
    words: String,
}

/// Adds a word that no other words can be mistaken for.
fn add_word(text: &mut String, word: &str) {
    let _ = write!(text, "{}:{word}", word.len());
}

impl Sample {
    /// Gives `point` the sample's plain key and its value.
    pub(super) fn read<'a>(&'a self, point: &mut Point<'a>) -> Result<Option<Stream>> {
        let lists = self.labels.iter().enumerate().rev();
        let mut all = Vec::from_iter(
            lists.flat_map(|(list, all)| all.iter().rev().map(move |it| (it.column(), list, it))),
        );
        all.sort_by(|one, other| one.0.cmp(&other.0));
        let is_renamed =
            |it: &str| it.strip_prefix(PREFIX).is_some_and(|it| OWN_COLUMNS.contains(&it));
        let has_rest = self.kind.is_some() || all.iter().any(|it| is_renamed(&it.0));

        let mut words = String::from(self.kind.as_deref().unwrap_or_default());
        let [mut series, mut family, mut rest] = [(); 3].map(|()| String::new());
        point.pairs.clear();
        for of_column in all.chunk_by(|one, other| one.0 == other.0) {
            let column = &of_column[0].0;
            let shown = of_column.iter().map(|it| &*it.2.value).find(|it| !it.is_empty());
            if shown.is_some() && column.is_empty() {
                return Err(ErrorKind::BadData.error("one of its labels has no name"));
            } else if self.kind.is_none()
                && of_column[1..].iter().any(|it| it.2.name == of_column[0].2.name)
            {
                let name = excerpt(of_column[0].2.name.as_bytes());
                return Err(ErrorKind::BadData.error(format!("it has the label \"{name}\" twice")));
            }
            point.pairs.extend(shown.map(|it| (column.clone(), Value::Text(it.into()))));
            if !has_rest {
                continue;
            }
            if let Some(value) = shown {
                let in_family = if OF_FAMILY.contains(&&**column) { value } else { "" };
                [column, value].into_iter().for_each(|it| add_word(&mut series, it));
                [column, in_family].into_iter().for_each(|it| add_word(&mut family, it));
            }
            for (_, list, Label { name, value, form }) in of_column {
                [name, form].into_iter().for_each(|it| add_word(&mut rest, it));
                let _ = write!(rest, "{list};");
                if shown == Some(value) {
                    rest.push('=');
                } else {
                    add_word(&mut rest, value);
                    if !(value.is_empty() && OF_FAMILY.contains(&&**name)) {
                        let _ = write!(words, ", {name}={value}");
                    }
                }
            }
        }
        point.pairs.push(("metric".into(), Value::Text((*self.metric).into())));
        point.tags = point.pairs.len();
        // Only such an integer needs care. Any other is a float like the rest of its column.
        let integer = Some(Value::Integer(&self.value)).filter(Value::is_rounded_by_doubles);
        point.pairs.push(("value".into(), integer.unwrap_or(Value::Number(&self.value))));
        Ok(has_rest.then(|| {
            add_word(&mut rest, self.kind.as_deref().unwrap_or_default());
            let entries = [("series", series), ("family", family)];
            Stream { entries: entries.map(|(of, it)| hash(&[of, &self.metric, &it])), rest, words }
        }))
    }
}

impl Stream {
    /// Tags the sample's `point` unless the plain key is its own, given what the table has `noted` and what the request
    /// adds to that. Returns the entry that must be noted before the point is saved, if the key was nobody's.
    pub fn keep_apart(
        &self,
        point: &mut Point,
        [noted, added]: [&BTreeMap<ShardKey, ShardKey>; 2],
    ) -> Option<(ShardKey, ShardKey)> {
        let rest = hash(&[&self.rest]);
        let owner = self.entries.iter().find_map(|it| noted.get(it).or(added.get(it)));
        let with_room = MOST_NOTED.iter().position(|&most| noted.len() + added.len() < most);
        match (owner, with_room) {
            (Some(&owner), _) if owner == rest => return None,
            (None, Some(level)) => return Some((self.entries[level], rest)),
            _ => {}
        }
        let words = self.words.trim_start_matches(", ");
        let words = words[..words.floor_char_boundary(MOST_WORDS_BYTES)].replace('\0', "");
        let digest = Sha256::digest(&self.rest);
        let digest = u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        let text = format!("{words} #{digest:016x}").trim_start().to_owned();
        point.pairs.insert(point.tags - 1, (STREAM_TAG.into(), Value::Text(text.into())));
        point.tags += 1;
        None
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    type Noted = BTreeMap<ShardKey, ShardKey>;

    /// The tags of a sample that comes in a request of its own.
    fn key(sample: &Sample, noted: &mut Noted) -> Option<Vec<String>> {
        let mut point = Point::default();
        if let Some(stream) = sample.read(&mut point).ok()? {
            noted.extend(stream.keep_apart(&mut point, [noted, &Noted::new()]));
        }
        let tag = |(name, value): &(_, Value)| match value {
            Value::Text(text) => format!("{name}={text}"),
            other => panic!("{other:?}"),
        };
        Some(point.pairs[..point.tags].iter().map(tag).collect())
    }

    fn sample(kind: Option<&str>, lists: &[&[(&str, &str)]]) -> Sample {
        let label = |&(name, value): &(&str, &str)| Label::of_text(name.into(), value.into());
        let labels = lists.iter().map(|list| list.iter().map(label).collect()).collect();
        Sample {
            metric: "m".into(),
            labels,
            kind: kind.map(Into::into),
            time: 1,
            value: "1".into(),
        }
    }

    fn with_entries(count: usize) -> Noted {
        (0..count).map(|it| (hash(&[&it.to_string()]), hash(&[]))).collect()
    }

    /// Few names and values, so that many streams share a plain key.
    fn streams(is_otlp: bool) -> impl Strategy<Value = Vec<Sample>> {
        let name = "value|label_value|label_label_value|trefoil_stream|label_trefoil_stream|service\\.name|";
        let (value, form) = if is_otlp { ("|1|1:|=", "||j") } else { ("1|1:|=", "") };
        let list = proptest::collection::btree_map(name, (value, form), 0..3).prop_map(|all| {
            let label = |(name, (value, form)): (_, (_, String))| Label {
                form: form.into(),
                ..Label::of_text(name, value)
            };
            Labels::from_iter(all.into_iter().map(label))
        });
        let lists = proptest::collection::vec(list, if is_otlp { 2 } else { 1 });
        let stream = (lists, "sum|sum|sum, unit \"s\"").prop_map(move |(lists, kind)| Sample {
            labels: lists.into(),
            ..sample(is_otlp.then_some(&kind), &[])
        });
        proptest::collection::vec(stream, 150)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]
        #[test]
        fn different_streams_get_different_keys_and_each_keeps_its_own(
            samples in any::<bool>().prop_flat_map(streams),
            entries in proptest::sample::select(vec![0, MOST_NOTED[0] - 10, MOST_NOTED[1] - 10]),
        ) {
            let (mut noted, mut pairs) = (with_entries(entries), BTreeSet::new());
            for sample in samples.iter().chain(samples.iter().rev()) {
                pairs.extend(key(sample, &mut noted).map(|key| (key, format!("{sample:?}"))));
            }
            prop_assert!(pairs.len() > 10);
            prop_assert_eq!(BTreeSet::from_iter(pairs.iter().map(|it| &it.0)).len(), pairs.len());
            prop_assert_eq!(BTreeSet::from_iter(pairs.iter().map(|it| &it.1)).len(), pairs.len());
            prop_assert!(noted.len() <= MOST_NOTED[1]);
        }
    }

    #[test]
    fn only_a_stream_whose_plain_key_is_anothers_is_tagged() {
        let of = |version, service, host| {
            sample(Some(version), &[&[("service.name", service), ("host", host)], &[("path", "")]])
        };
        for (entries, is_tagged) in [
            (0, [false, false, false, false, true]),
            (MOST_NOTED[0], [false, false, false, true, true]),
            (MOST_NOTED[1], [true; 5]),
        ] {
            let noted = &mut with_entries(entries);
            let all = [
                ("1", "a", "x"),
                ("1", "a", "y"),
                ("2", "b", "x"),
                ("2", "a", "z"),
                ("2", "a", "x"),
            ];
            let keys = all.map(|(version, service, host)| key(&of(version, service, host), noted));
            assert_eq!(keys.map(|it| it.unwrap().len() > 3), is_tagged, "{entries}");
        }
    }

    #[test]
    fn the_keys_that_are_stored_do_not_change() {
        let of = |name| sample(Some("sum"), &[&[("job", name), ("time", "t")], &[("job", "b")]]);
        let noted = &mut Noted::new();
        assert_eq!(key(&of("a"), noted).unwrap(), ["job=b", "label_time=t", "metric=m"]);
        assert_eq!(key(&of("c"), noted).unwrap()[2], "trefoil_stream=sum, job=c #108be05450262910");
        assert_eq!(
            format!("{noted:?}"),
            "{ShardKey(2398987838870762781): ShardKey(14235567837465768254)}"
        );
    }
}
