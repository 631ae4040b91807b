//! A *pack*: the file that makes some of the memtable's chunks durable, so that the log can let their entries go.
//!
//! It is read only when a replica is opened or copied, since its chunks stay in memory until they are in a segment.
//! The manifest says which of them still count, and has their replacements.
//!
//! ```text
//! header | the chunks without their pages | the pages of each in turn | checksum
//! ```

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use trefoil_exact::Digest;
use trefoil_model::format::{HEADER_LEN, header};
use trefoil_model::{ColumnType, Error, Result, Stamp, Table, TimeRange};

use super::{Packed, SLACK};
use crate::files::directory::{Directory, Kind, StoredFile, check_header, corrupt, unreadable};
use crate::memtable::roster::MAX_SLOTS;
use crate::memtable::{Chunk, Keys, Roster, Tick, VACANT};
use crate::replacements::Replacements;
use crate::rowset::{RowSet, Visibility};
use crate::series::Series;
use crate::value_column::ValueColumn;

/// Where a chunk has been saved.
#[derive(Clone)]
pub struct Home {
    pub file: Arc<StoredFile>,
    /// Among that file's chunks.
    pub position: usize,
    /// That of the replica's last write then.
    pub stamp: Stamp,
}

/// A chunk that the manifest lists, and that could not be read. Only a replica that is to be salvaged has any.
#[derive(Clone)]
pub struct Unread {
    pub home: Home,
    pub time: TimeRange,
    pub rows: u64,
    pub replacements: Replacements,
    pub why: Error,
    /// The series that it seems to have, ascending, if its pack has been [searched](super::mending) and says so.
    pub series: Option<Arc<[u32]>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    digest: Digest,
    /// Positions among the table's values.
    values: Vec<usize>,
    form: Form,
}

impl Stored {
    /// Its series, ascending.
    pub(super) fn series(&self) -> Arc<[u32]> {
        let all: BTreeSet<u32> = match &self.form {
            Form::Packed(_, series, ..) => series.iter().copied().collect(),
            Form::List(keys, _) => keys.iter().map(|it| it.0).collect(),
        };
        all.into_iter().filter(|&id| id != VACANT).collect()
    }
}

/// A chunk as it is stored, and its pages.
type WithPages<'a> = (Stored, &'a [u8]);

/// The chunks in a pack's bytes, each with its pages. Those of a file that is cut short have none.
pub(super) fn chunks_in(bytes: &[u8]) -> Option<Vec<Option<WithPages<'_>>>> {
    let (all, mut rest): (Vec<Stored>, _) =
        postcard::take_from_bytes(bytes.get(HEADER_LEN..)?).ok()?;
    let with_pages = |stored: Stored| {
        let len = if let Form::Packed(.., len) = stored.form { len } else { 0 };
        Some((stored, rest.split_off(..len).unwrap_or_default()))
    };
    Some(all.into_iter().map(with_pages).collect())
}

#[derive(Serialize, Deserialize)]
enum Form {
    /// Its roster's lines and series, its frames, and the length of its pages.
    Packed(usize, Box<[u32]>, Box<[Tick]>, usize),
    /// Each row's series, time and visibility, and each value's cells.
    List(Vec<(u32, i64, [Stamp; 2])>, Vec<Vec<Option<u64>>>),
}

/// Writes a pack of some chunks, none of which is a frame or has text, and tells each its home.
pub fn write<'a>(
    directory: &Directory,
    chunks: impl Iterator<Item = &'a mut Chunk>,
    stamp: Stamp,
) -> Result<()> {
    let file = Arc::new(directory.claim(Kind::Pack));
    let (mut all, mut pages) = (Vec::new(), Vec::new());
    for (position, chunk) in chunks.enumerate() {
        chunk.home = Some(Home { file: Arc::clone(&file), position, stamp });
        let chunk = &*chunk;
        let form = match &chunk.keys {
            Keys::Packed(Packed { roster, ticks, pages: own, .. }) => {
                let own: &&[u8] = pages.push_mut(&own[..own.len() - SLACK]);
                Form::Packed(roster.lines, roster.series.clone(), ticks.clone(), own.len())
            }
            Keys::List(list) => {
                let mut rows = Chunk::blank_for([chunk].into_iter());
                list.select(
                    &chunk.values,
                    None,
                    |_| true,
                    &mut rows,
                    |it, rows| rows.give_visibility(it.visibility),
                );
                let key = |row: usize| {
                    let Visibility { from, until } = rows.visibility_of(row);
                    (rows.series[row], rows.times[row], [from, until])
                };
                let cells = |it: &ValueColumn| (0..rows.len()).map(|row| it.number(row)).collect();
                Form::List(
                    (0..rows.len()).map(key).collect(),
                    rows.values.iter().map(cells).collect(),
                )
            }
            Keys::Frame(_) => unreachable!("frames are packed first"),
        };
        let values = chunk.values.iter().map(|cells| cells.value).collect();
        all.push(Stored { digest: chunk.digest, values, form });
    }
    let size = postcard::experimental::serialized_size(&all).expect("plain data serialises");
    let mut front = [&header()[..], &vec![0; size]].concat();
    postcard::to_slice(&all, &mut front[HEADER_LEN..]).expect("it has that size");
    let (mut parts, mut checksum) = ([vec![&front[..]], pages].concat(), crc32fast::Hasher::new());
    parts.iter().for_each(|part| checksum.update(part));
    let checksum = checksum.finalize().to_le_bytes();
    parts.push(&checksum);
    directory.write_parts(&file.path, &parts)
}

/// Fails with `Corrupt` unless a pack passes its checksum.
pub fn check_pack(path: &Path) -> Result<()> {
    read_checked(path).map(drop)
}

/// A pack's bytes up to its checksum.
fn read_checked(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = fs::read(path).map_err(unreadable(path))?;
    check_header(path, &bytes)?;
    let is_sound = |(body, sum): (&[u8], &[u8; 4])| {
        body.len() >= HEADER_LEN && crc32fast::hash(body) == u32::from_le_bytes(*sum)
    };
    if !bytes.split_last_chunk().is_some_and(is_sound) {
        return Err(corrupt(path, "fails its checksum"));
    }
    bytes.truncate(bytes.len() - 4);
    Ok(bytes)
}

/// Reads the packs of one replica, whose chunks share their rosters again.
pub struct PackReader<'a> {
    table: &'a Table,
    series: &'a Series,
    rosters: HashMap<(usize, Box<[u32]>), Arc<Roster>>,
}

impl<'a> PackReader<'a> {
    pub fn new(table: &'a Table, series: &'a Series) -> Self {
        Self { table, series, rosters: HashMap::default() }
    }

    /// The chunks at some homes in one pack.
    pub fn read(&mut self, homes: &[Home]) -> Result<Vec<Chunk>> {
        let path = &homes[0].file.path;
        let bytes = read_checked(path)?;
        let mut decode = || {
            let mut all = chunks_in(&bytes)?;
            let chunk = |home: &Home| {
                let (stored, pages) = all.get_mut(home.position)?.take()?;
                Some(Chunk { home: Some(home.clone()), ..self.chunk(stored, pages)? })
            };
            homes.iter().map(chunk).collect::<Option<_>>()
        };
        decode().ok_or_else(|| corrupt(path, "passes its checksum but does not decode"))
    }

    pub(super) fn chunk(
        &mut self,
        Stored { digest, values, form }: Stored,
        pages: &[u8],
    ) -> Option<Chunk> {
        (values.is_sorted_by(|a, b| a < b) && values.last() < Some(&self.table.values.len()))
            .then_some(())?;
        let values =
            Vec::from_iter(values.iter().map(|&value| ValueColumn::new(self.table, value)));
        values.iter().all(|cells| cells.ty != ColumnType::Text).then_some(())?;
        match form {
            Form::Packed(lines, series, ticks, _) => {
                let roster = self.roster(lines, series)?;
                ticks.iter().all(|tick| tick.is_sound(lines)).then_some(())?;
                let packed = Packed::new(roster, ticks, pages.to_vec(), values.len())?;
                Some(Chunk::of_packed(packed, values, digest))
            }
            Form::List(keys, columns) => {
                (!keys.is_empty() && columns.len() == values.len()).then_some(())?;
                let mut rows = RowSet::of(values);
                for (series, time, [from, until]) in keys {
                    ((series as usize) < self.series.len()).then_some(())?;
                    rows.series.push(series);
                    rows.times.push(time);
                    rows.give_visibility(Visibility { from, until });
                }
                for (cells, numbers) in rows.values.iter_mut().zip(columns) {
                    (numbers.len() == rows.series.len()).then_some(())?;
                    for number in numbers {
                        cells.bits.extend(number);
                        cells.push_nulls(usize::from(number.is_none()));
                    }
                }
                Some(Chunk::of_stored(rows, digest, self.series))
            }
        }
    }

    fn roster(&mut self, lines: usize, series: Box<[u32]>) -> Option<Arc<Roster>> {
        let key = (lines, series);
        if let Some(known) = self.rosters.get(&key) {
            return Some(Arc::clone(known));
        }
        let slots = key.1.len();
        (lines > 0 && slots <= MAX_SLOTS && slots.is_multiple_of(lines)).then_some(())?;
        let members = key.1.iter().enumerate().filter(|it| *it.1 != VACANT);
        let mut members = Vec::from_iter(members.map(|(slot, &id)| (id, slot as u16)));
        members.sort_unstable();
        ((members.last()?.0 as usize) < self.series.len()).then_some(())?;
        members.is_sorted_by(|a, b| a.0 < b.0).then_some(())?;
        let roster = Arc::new(Roster::new((lines, slots), &members, self.series));
        self.rosters.insert(key, Arc::clone(&roster));
        Some(roster)
    }
}
