//! The parts that transactions have staged in a replica, and the files that hold them.
//!
//! A part stays in memory until the next flush, which writes all such parts to one file. The manifest says where
//! each lies. The file is removed when its last part has been published or discarded, and that has been flushed.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_exact::Digest;
use trefoil_model::format::{self, HEADER_LEN, header};
use trefoil_model::{
    Error, ErrorKind, Part, PartChange, PartNumbers, Result, Stamp, TableId, TransactionId,
};

use crate::View;
use crate::files::directory::{Directory, Kind, StoredFile, check_header, corrupt, unreadable};
use crate::segment::Extent;

/// About the memory of a part besides its bytes.
const OVERHEAD_BYTES: usize = 64;

/// Names a part.
pub type PartId = (TransactionId, u32);

/// What is known of a part without reading it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Summary {
    pub guard: Option<Stamp>,
    /// The memory that its rows take once they are decoded.
    pub decoded_bytes: usize,
}

/// One staged part.
#[derive(Clone)]
pub struct StagedPart {
    pub summary: Summary,
    place: Place,
}

#[derive(Clone)]
enum Place {
    Memory(Arc<[u8]>),
    File(Arc<StoredFile>, Extent),
}

impl StagedPart {
    pub fn of(part: &Part) -> Self {
        let decoded_bytes = match &part.change {
            PartChange::Rows(rows) => rows.decoded_bytes(),
            PartChange::Deletion { .. } => 0,
        };
        let bytes = postcard::to_stdvec(part).expect("plain data serialises");
        let summary = Summary { guard: part.guard, decoded_bytes };
        Self { summary, place: Place::Memory(bytes.into()) }
    }

    /// Fails with `Corrupt` if its file is damaged.
    pub fn read(&self) -> Result<Part> {
        let (stored, extent) = match &self.place {
            Place::Memory(bytes) => {
                return Ok(postcard::from_bytes(bytes).expect("this process has encoded it"));
            }
            Place::File(stored, extent) => (stored, extent),
        };
        let (path, mut header) = (&stored.path, [0; HEADER_LEN]);
        let file = File::open(path).map_err(unreadable(path))?;
        file.read_exact_at(&mut header, 0).map_err(unreadable(path))?;
        format::decode(check_header(path, &header)?, &extent.read(&file, path)?)
            .map_err(|_| corrupt(path, "has a part that does not decode"))
    }

    pub fn file(&self) -> Option<&Arc<StoredFile>> {
        match &self.place {
            Place::Memory(_) => None,
            Place::File(file, _) => Some(file),
        }
    }

    fn memory_bytes(&self) -> usize {
        match &self.place {
            Place::Memory(bytes) => OVERHEAD_BYTES + bytes.len(),
            Place::File(..) => 0,
        }
    }
}

/// What a replica keeps of transactions at one log position. It is a function of the log alone.
#[derive(Clone, Default)]
pub struct Transactions {
    staged: BTreeMap<TransactionId, Arc<BTreeMap<u32, StagedPart>>>,
    memory_bytes: usize,
    /// See [`Reach::last_commits`](crate::Reach::last_commits).
    pub last_commits: Arc<BTreeMap<TableId, Stamp>>,
}

/// [`Transactions`] as a manifest holds them.
#[derive(Default, Serialize, Deserialize)]
pub struct Listing {
    /// Each with the number of its file, and its place there.
    parts: Vec<(PartId, Summary, u64, Extent)>,
    last_commits: BTreeMap<TableId, Stamp>,
}

impl Transactions {
    /// The memory of the parts that are in no file yet.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Adds a part, unless it has one with that number.
    pub fn add(&mut self, (transaction, number): PartId, part: StagedPart) {
        Arc::make_mut(self.staged.entry(transaction).or_default()).entry(number).or_insert_with(
            || {
                self.memory_bytes += part.memory_bytes();
                part
            },
        );
    }

    /// Drops all of a transaction's parts.
    pub fn remove(&mut self, transaction: TransactionId) {
        let parts = self.staged.remove(&transaction).unwrap_or_default();
        self.memory_bytes -= parts.values().map(StagedPart::memory_bytes).sum::<usize>();
    }

    /// Drops one part.
    pub fn remove_part(&mut self, (transaction, number): PartId) {
        let Some(parts) = self.staged.get_mut(&transaction).map(Arc::make_mut) else { return };
        self.memory_bytes -= parts.remove(&number).map_or(0, |part| part.memory_bytes());
        if parts.is_empty() {
            self.staged.remove(&transaction);
        }
    }

    pub fn get(&self, (transaction, number): PartId) -> Option<&StagedPart> {
        self.staged.get(&transaction)?.get(&number)
    }

    /// The same for a part that a transaction relies on.
    pub fn require(&self, id: PartId) -> Result<&StagedPart> {
        self.get(id).ok_or_else(parts_are_lost)
    }

    pub fn has_all(&self, transaction: TransactionId, numbers: &PartNumbers) -> bool {
        numbers.iter().all(|number| self.get((transaction, number)).is_some())
    }

    pub fn parts(&self) -> impl Iterator<Item = (PartId, &StagedPart)> {
        self.staged.iter().flat_map(|(&transaction, parts)| {
            parts.iter().map(move |(&number, part)| ((transaction, number), part))
        })
    }

    /// The files that its parts are in, each once.
    pub fn files(&self) -> impl Iterator<Item = &StoredFile> {
        let all = self.parts().filter_map(|(_, part)| part.file());
        BTreeMap::from_iter(all.map(|file| (file.number, &**file))).into_values()
    }

    /// The total length of its parts in files.
    pub fn file_bytes(&self) -> u64 {
        let length = |(_, part): (PartId, &StagedPart)| match part.place {
            Place::Memory(_) => 0,
            Place::File(_, extent) => u64::from(extent.len),
        };
        self.parts().map(length).sum()
    }

    /// The same on all replicas at one log position, and zero if there is no part and no noted commit.
    pub fn digest(&self) -> Digest {
        fn of(record: impl Serialize) -> Digest {
            Digest::of(&postcard::to_stdvec(&record).expect("plain data serialises"))
        }
        self.parts().map(|(id, _)| of(id)).chain(self.last_commits.iter().map(of)).sum()
    }

    /// Reads every part.
    pub fn check(&self) -> Result<()> {
        self.parts().try_for_each(|(_, part)| part.read().map(drop))
    }

    /// The same parts, with those that were in memory in a new durable file.
    pub fn saved(self: &Arc<Self>, directory: &Directory) -> Result<Arc<Self>> {
        if self.memory_bytes == 0 {
            return Ok(Arc::clone(self));
        }
        let (file, mut saved) = (Arc::new(directory.claim(Kind::Staged)), Self::clone(self));
        let mut contents = Vec::with_capacity(HEADER_LEN + self.memory_bytes);
        contents.extend(header());
        for (id, part) in self.parts() {
            let Place::Memory(bytes) = &part.place else { continue };
            let len = u32::try_from(bytes.len()).expect("a part came in one log entry");
            let extent =
                Extent { offset: contents.len() as u64, len, checksum: crc32fast::hash(bytes) };
            contents.extend_from_slice(bytes);
            let place = Place::File(Arc::clone(&file), extent);
            saved.replace(id, StagedPart { summary: part.summary, place });
        }
        directory.write(&file.path, &contents)?;
        Ok(Arc::new(saved))
    }

    /// Reads from the files of `saved` whichever parts both have. A number always names the same bytes.
    pub fn use_files_of(&mut self, saved: &Self) {
        let is_moved = |own: &StagedPart, new: &StagedPart| {
            own.file().map(|it| it.number) != new.file().map(|it| it.number)
        };
        for (id, part) in saved.parts() {
            if self.get(id).is_some_and(|own| is_moved(own, part)) {
                self.replace(id, part.clone());
            }
        }
    }

    /// Puts another copy in the place of a part that it has.
    pub fn replace(&mut self, (transaction, number): PartId, part: StagedPart) {
        self.memory_bytes += part.memory_bytes();
        let parts = self.staged.get_mut(&transaction).map(Arc::make_mut);
        let old = parts.and_then(|parts| parts.insert(number, part)).expect("it has the part");
        self.memory_bytes -= old.memory_bytes();
    }

    /// All its parts must be in files.
    pub fn listing(&self) -> Listing {
        let listed = |(id, part): (PartId, &StagedPart)| match &part.place {
            Place::File(file, extent) => (id, part.summary, file.number, *extent),
            Place::Memory(_) => unreachable!("a manifest lists only what has been flushed"),
        };
        let last_commits = BTreeMap::clone(&self.last_commits);
        Listing { parts: self.parts().map(listed).collect(), last_commits }
    }
}

impl Listing {
    /// The numbers of its files, each once.
    pub fn files(&self) -> impl Iterator<Item = u64> + use<> {
        std::collections::BTreeSet::from_iter(self.parts.iter().map(|it| it.2)).into_iter()
    }

    /// `find` supplies a file by its number. None is read.
    pub fn load(&self, find: impl Fn(u64) -> Result<StoredFile>) -> Result<Transactions> {
        let files = self.files().map(|number| Ok((number, Arc::new(find(number)?))));
        let files = files.collect::<Result<BTreeMap<_, _>>>()?;
        let last_commits = Arc::new(self.last_commits.clone());
        let mut all = Transactions { last_commits, ..Transactions::default() };
        for &(id, summary, file, extent) in &self.parts {
            all.add(
                id,
                StagedPart { summary, place: Place::File(Arc::clone(&files[&file]), extent) },
            );
        }
        Ok(all)
    }
}

fn parts_are_lost() -> Error {
    ErrorKind::Conflict
        .error("the transaction has expired, or a recovery has lost some of its changes")
        .with_hint("Run the transaction again.")
}

/// A committed transaction's share of one partition.
#[derive(Clone, Copy, Debug)]
pub struct Publish<'a> {
    /// The transaction.
    pub transaction: TransactionId,
    /// The commit's stamp. The parts get consecutive stamps that end with this one.
    pub stamp: Stamp,
    /// The parts that have not been rolled back.
    pub parts: &'a PartNumbers,
    /// The tables for which the commit is noted in [`Reach::last_commits`](crate::Reach::last_commits).
    pub tables: &'a [TableId],
}

impl View {
    /// The transactions that have parts here, neither published nor discarded.
    pub fn staged_transactions(&self) -> Vec<TransactionId> {
        self.0.transactions.staged.keys().copied().collect()
    }

    /// A digest of which parts are staged and which commits are noted. Neither shows in the rows' [digest](Self::digest).
    pub fn digest_of_transactions(&self) -> u128 {
        self.0.transactions.digest().0
    }

    /// Whether all of these parts are here.
    pub fn has_staged(&self, transaction: TransactionId, parts: &PartNumbers) -> bool {
        self.0.transactions.has_all(transaction, parts)
    }

    /// The memory that the rows of these parts take once they are decoded.
    pub fn staged_bytes(&self, transaction: TransactionId, parts: &PartNumbers) -> usize {
        let found = parts.iter().filter_map(|it| self.0.transactions.get((transaction, it)));
        found.map(|part| part.summary.decoded_bytes).sum()
    }
}
