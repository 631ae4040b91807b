//! Timing and limits.

use std::path::PathBuf;
use std::time::Duration;

use crate::election::ELECTION_TICKS;

const MIB: usize = 1 << 20;
const BYTES_FOR_A_READER: usize = 32 * MIB;

/// Timing and limits. Every queue of bytes admits one item of any size while it has room.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long a follower goes without a leader that has lately been slow, before it may stand for
    /// election. It stands within five thirds of this, and after seven twelfths if the leader had been
    /// punctual. Heartbeats come six times as often, and the preferred leader is
    /// handed the lead once it has kept up for five times as long.
    pub election_timeout: Duration,
    /// How many bytes of released entries a group keeps for a member that is away.
    pub tail_bytes: usize,
    /// The same limit, in entries.
    pub tail_entries: u64,
    /// How many bytes of released entries all groups keep together. Only this limits what they keep for
    /// members that are back and catching up.
    pub kept_bytes: u64,
    /// Bytes of committed entries that a member keeps for a state machine that has not released them.
    /// With more it is *clogged*, and takes no entries, as if its disk were full.
    pub unreleased_bytes: usize,
    /// Bytes of one group that may wait for a majority before it refuses proposals.
    pub uncommitted_bytes: usize,
    /// Bytes of all groups that may wait in each of three places: for a majority, for the driver
    /// and for the disk.
    pub backlog_bytes: usize,
    /// Bytes of recent entries, of all groups, that stay in memory once they are on disk.
    pub cache_bytes: usize,
    /// Bytes of entries that the state machines may keep, once they have read them from the disk.
    pub read_ahead_bytes: usize,
    /// How many threads may read entries from the disk at once. Each holds two copies of a batch.
    pub readers: usize,
    /// The size at which old files of the write-ahead log are deleted, after moving what is still
    /// needed out of them. A sixteenth as much is set aside for when the disk is full.
    pub wal_bytes: usize,
    /// A file on tmpfs, which shows at a restart whether the
    /// disk has gone back in time. Without one, every start is taken for a reboot.
    pub mark: Option<PathBuf>,
    /// Set only on the start at which this member joined, when it cannot have forgotten anything.
    pub new_disk: bool,
    /// Whether its files may have been copied. No survey then takes an emptied disk for the only bad one.
    pub may_be_a_copy: bool,
    /// Whether a group's only voter waits at each start until [`Group::hold`](crate::Group::hold) lets it go.
    /// Its disk may be from before the others joined, and only the caller knows where to ask.
    pub holds_sole_voters: bool,
    /// Where members that have found a [`Lapse`](crate::Lapse) wait. Without it they go on at once.
    pub lapses: Option<crate::Lapses>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(600),
            tail_bytes: 128 * MIB,
            tail_entries: 1 << 16,
            kept_bytes: 4 << 30,
            unreleased_bytes: 512 * MIB,
            uncommitted_bytes: 64 * MIB,
            backlog_bytes: 256 * MIB,
            cache_bytes: 64 * MIB,
            read_ahead_bytes: 96 * MIB,
            readers: 16,
            wal_bytes: 512 * MIB,
            mark: None,
            new_disk: false,
            may_be_a_copy: false,
            holds_sole_voters: false,
            lapses: None,
        }
    }
}

impl Options {
    /// Lowers the limits on memory to about so many bytes in all. An entry that waits in several places is in
    /// memory once.
    pub fn fit_memory(&mut self, bytes: usize) {
        self.cache_bytes = self.cache_bytes.min(bytes / 6);
        self.read_ahead_bytes = self.read_ahead_bytes.min(bytes / 6);
        self.readers = self.readers.min(bytes / BYTES_FOR_A_READER).max(1);
        self.backlog_bytes =
            self.backlog_bytes.min(bytes - self.cache_bytes - self.read_ahead_bytes);
        self.uncommitted_bytes = self.uncommitted_bytes.min(self.backlog_bytes / 2);
    }

    /// With fewer bytes free on its disk, the log may refuse entries.
    pub fn least_free_bytes(&self) -> u64 {
        2 * (self.wal_bytes as u64 / crate::wal::FILES)
    }

    /// The driver's unit of time.
    pub(crate) fn tick(&self) -> Duration {
        (self.election_timeout / ELECTION_TICKS as u32).max(Duration::from_millis(1))
    }
}
