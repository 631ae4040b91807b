//! The forms of the names in a place. Only an object whose name has one of them is ever deleted.

use std::fmt;

use trefoil_model::SnapshotId;
use xxhash_rust::xxh3::xxh3_64;

const DRAFT: &str = ".draft-";

/// The cluster that a backup was taken of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    /// Tells it from a new, empty cluster that has been founded with the same config, and so the same id.
    founding: u32,
    id: u128,
}

impl Owner {
    /// `drawn` is anything random that the cluster has had since it was founded.
    pub fn new(id: u128, drawn: &[u8]) -> Self {
        Self { founding: xxh3_64(drawn) as u32, id }
    }

    /// Whether the backup of this name was taken of it.
    pub fn took(self, name: &str) -> bool {
        BackupName::parse(name).is_some_and(|it| it.cluster == Some(self))
    }

    fn parse(digits: &str) -> Option<Self> {
        let (founding, id) = digits.split_at_checked(8)?;
        let founding = u32::from_str_radix(founding, 16).ok()?;
        Some(Self { founding, id: u128::from_str_radix(id, 16).ok()? })
    }
}

/// A backup's name: `NUMBER-TIME-ID-CLUSTER`. Names are in the order of their snapshots.
///
/// The number is one more than that of the latest backup at the moment of the snapshot, so it holds across
/// clusters whatever their clocks say. Backups that overlap may have the same number. Then the id decides,
/// which is the snapshot's id and four random digits. The time is only for people.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BackupName {
    pub number: u64,
    id: u128,
    time: String,
    /// Those of format 12 have none.
    pub cluster: Option<Owner>,
}

impl BackupName {
    pub fn new(number: u64, snapshot: SnapshotId, time: &str, cluster: Owner) -> Self {
        let id = u128::from(snapshot.0.unsigned_abs()) << 16 | u128::from(rand::random::<u16>());
        Self { number, id, time: time.into(), cluster: Some(cluster) }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let hexadecimal = |digits| u128::from_str_radix(digits, 16).ok();
        let (number, rest) = text.split_once('-')?;
        let (rest, cluster) = match rest.rsplit_once('-')? {
            (rest, cluster) if cluster.len() == 40 => (rest, Owner::parse(cluster)),
            _ => (rest, None),
        };
        let (time, id) = rest.rsplit_once('-')?;
        let (number, id) = (number.parse().ok()?, hexadecimal(id)?);
        let is_time =
            time.ends_with('Z') && time.bytes().all(|it| b"0123456789+-.TZ".contains(&it));
        let name = Self { number, id, time: time.into(), cluster };
        (is_time && name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for BackupName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04}-{}-{:018x}", self.number, self.time, self.id)?;
        self.cluster.map_or(Ok(()), |Owner { founding, id }| write!(f, "-{founding:08x}{id:032x}"))
    }
}

/// What the name of a file in `data` says. The name ends with a hash of the rest of its path, so no
/// stranger's file has such a name by chance, and nor has a copy in another folder.
#[derive(Clone, Copy)]
pub(crate) struct FileName {
    /// The same for all files with these bytes.
    pub key: u128,
    /// How many prunes had begun when the backup that sent it began.
    pub generation: u64,
}

impl FileName {
    pub fn within(self, folder: &str) -> String {
        let stem = format!("{folder}/{:032x}-{}", self.key, self.generation);
        format!("{stem}-{:08x}", xxh3_64(stem.as_bytes()) as u32)
    }

    pub fn parse(object: &str) -> Option<Self> {
        let (folder, name) = object.rsplit_once('/')?;
        let mut fields = name.split('-');
        let key = u128::from_str_radix(fields.next()?, 16).ok()?;
        let name = Self { key, generation: fields.next()?.parse().ok()? };
        (name.within(folder) == object).then_some(name)
    }
}

/// A new name under which to write a file, until it is durable.
pub(crate) fn draft_of(name: &str) -> String {
    format!("{name}{DRAFT}{:016x}", rand::random::<u64>())
}

/// The name that a draft was to get. Any other name stays as it is.
pub(crate) fn without_draft(name: &str) -> &str {
    name.rsplit_once(DRAFT).filter(|(_, id)| is_id(id)).map_or(name, |(name, _)| name)
}

/// Whether a text is a random `u64`, as names have it.
pub(crate) fn is_id(text: &str) -> bool {
    u64::from_str_radix(text, 16).is_ok_and(|id| format!("{id:016x}") == text)
}

/// The last part of an object's name.
pub(crate) fn leaf(object: &str) -> &str {
    object.rsplit_once('/').map_or(object, |(_, leaf)| leaf)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backups_are_ordered_by_number_and_then_by_stamp_whatever_their_times() {
        let names = [(9, 500, "2030Z"), (10, 7, "2029Z"), (10, 16, "2028Z"), (10_000, 1, "2027Z")];
        let names = names.map(|(number, stamp, time)| {
            BackupName::new(number, SnapshotId(stamp), time, Owner::new(7, &[]))
        });
        assert!(names.is_sorted());
        assert!(names.iter().all(|it| BackupName::parse(&it.to_string()).as_ref() == Some(it)));
    }

    #[test]
    fn no_copy_and_no_strangers_file_passes_for_our_own() {
        let backup = BackupName::new(1, SnapshotId(5), "2027Z", Owner::new(7, &[])).to_string();
        for name in
            ["0001-postgres.dump", "1-2027Z-5", &format!("{backup}.bak"), &draft_of(&backup)]
        {
            assert_eq!(BackupName::parse(name), None, "{name}");
        }
        let file = FileName { key: 7, generation: 3 }.within("data/t/0-0");
        assert!(FileName::parse(without_draft(&draft_of(&file))).is_some());
        for name in [file.replace("0-0/", "0-1/"), format!("{file}~"), format!("{file}.draft-1")] {
            assert!(FileName::parse(without_draft(&name)).is_none(), "{name}");
        }
    }
}
