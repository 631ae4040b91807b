//! Reading and writing the objects of a place that holds backups, each with its checksum.

use std::collections::HashMap;
use std::path::PathBuf;

use bytes::Bytes;
use futures::TryStreamExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use trefoil_model::{Error, ErrorKind, Result};
use xxhash_rust::xxh3::Xxh3;

use crate::Location;
use crate::names::without_draft;
use crate::store::{Failure, Listing, PIECE_BYTES, Store, Writer, blocking};

pub(crate) const IDENTITY: &str = "trefoil-backups";
/// What a new volume may hold, and the name under which some tools show an empty prefix of a bucket.
const AS_GOOD_AS_NOTHING: [&str; 4] = ["lost+found", ".snapshot", ".zfs", ""];
/// The checksum at the end of each object is 32 hexadecimal digits, on a line of their own.
const TRAILER_BYTES: u64 = 34;

/// An open place that holds backups.
pub struct Repository {
    pub(crate) store: Store,
    pub(crate) location: Location,
    /// Tells it from another place with the same path, on another host. Empty if it has been lost.
    pub id: String,
}

#[derive(Serialize, Deserialize)]
struct Identity {
    id: String,
}

impl Repository {
    /// Opens a place that has been [prepared](Self::prepare).
    pub async fn open(location: &Location) -> Result<Self> {
        let unnamed = Self::unnamed(location).await?;
        let identity = match unnamed.has(IDENTITY).await {
            Ok(true) => unnamed.get_bytes(IDENTITY).await,
            Ok(false) => Err(location.not_found()),
            Err(error) => Err(error),
        };
        // The loss of that one small file must not cost all the backups. A sound record proves as much.
        if let Err(Error { kind: ErrorKind::Corrupt | ErrorKind::UndefinedObject, .. }) = identity
            && unnamed.holds_a_backup().await
        {
            return Ok(unnamed);
        }
        match serde_json::from_slice(&identity?) {
            Ok(Identity { id }) => Ok(Self { id, ..unnamed }),
            // It has passed its checksum.
            Err(_) => Err(ErrorKind::UnknownFormat
                .error(format!(
                    "{} holds backups of another format version, which this version of Trefoil \
                     cannot read or add to; it has been left as it is",
                    location.place
                ))
                .with_hint(
                    "Take new backups in another, empty place. To get at the old rows, restore them with \
                     the version that wrote them, and copy them with `trefoil migrate --from URL`.",
                )),
        }
    }

    /// Opens a place, and first makes it one that holds backups if it is empty.
    pub async fn prepare(location: &Location) -> Result<Self> {
        let unnamed = Self::unnamed(location).await?;
        if !unnamed.has(IDENTITY).await? && !unnamed.holds_a_backup().await {
            unnamed.claim().await?;
        }
        Self::open(location).await
    }

    async fn holds_a_backup(&self) -> bool {
        let Ok(Some(latest)) = self.names().await.map(|mut it| it.pop()) else { return false };
        self.read(&latest).await.is_ok()
    }

    async fn claim(&self) -> Result<()> {
        if let Store::Folder(folder) = self.store.clone() {
            let made = blocking(move || folder.make().and_then(|()| folder.sync_parents()));
            made.await.map_err(self.failed(""))?;
        }
        let found = self.store.sample().await.map_err(self.failed(""))?;
        // Another command may have claimed it meanwhile.
        if self.has(IDENTITY).await? {
            return Ok(());
        }
        let is_foreign = |name: &&String| {
            !AS_GOOD_AS_NOTHING.contains(&name.as_str()) && without_draft(name) != IDENTITY
        };
        if let Some(other) = found.iter().find(is_foreign) {
            let place = &self.location.place;
            return Err(ErrorKind::InvalidParameter
                .error(format!(
                    "{place} is not empty, and is no place for backups: it holds {other:?}"
                ))
                .with_hint(
                    "Backups need a folder or a prefix of their own. Name a new or an empty one.",
                ));
        }
        let id = format!("{:032x}", rand::random::<u128>());
        let bytes = encode(IDENTITY, &Identity { id });
        self.store.put_if_absent(IDENTITY, bytes.into()).await.map_err(self.failed(IDENTITY))
    }

    async fn unnamed(location: &Location) -> Result<Self> {
        let (store, former) = location.connect()?;
        let mut found = Self { store, location: location.clone(), id: String::new() };
        if let Some(former) = former
            && !found.is_marked(&found.store).await?
            && found.is_marked(&former).await?
        {
            found.store = former;
        }
        Ok(found)
    }

    /// Keys may be good for only one prefix.
    async fn is_marked(&self, store: &Store) -> Result<bool> {
        match store.read(IDENTITY).await {
            Err(Failure::Missing | Failure::Denied(_)) => Ok(false),
            outcome => outcome.map(|_| true).map_err(self.unread(IDENTITY)),
        }
    }

    pub(crate) async fn has(&self, name: &str) -> Result<bool> {
        match self.store.read(name).await {
            Err(Failure::Missing) => Ok(false),
            outcome => outcome.map(|_| true).map_err(self.unread(name)),
        }
    }

    /// Writes a small object, as JSON.
    pub(crate) async fn put(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let writer = self.store.create(name).await.map_err(self.failed(name))?;
        self.finish(name, writer, encode(name, value)).await
    }

    async fn finish(&self, name: &str, writer: Writer, last: Vec<u8>) -> Result<()> {
        async { writer.write(last.into()).await?.finish().await }.await.map_err(self.failed(name))
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let bytes = self.get_bytes(name).await?;
        serde_json::from_slice(&bytes).map_err(|error| self.damaged(name, &error.to_string()))
    }

    pub(crate) async fn get_bytes(&self, name: &str) -> Result<Bytes> {
        let pieces = async { self.store.read(name).await?.try_collect::<Vec<_>>().await };
        let mut bytes = Bytes::from(pieces.await.map_err(self.unread(name))?.concat());
        let trailer = bytes.split_off(bytes.len().saturating_sub(TRAILER_BYTES as usize));
        let mut checksum = Checksum::of(name);
        checksum.0.update(&bytes);
        self.check(name, &checksum, &trailer).map(|()| bytes)
    }

    /// Sends a file. `pace` is told of each piece first, and may hold it back.
    pub async fn upload<Turn: Future<Output = ()>>(
        &self,
        name: &str,
        source: PathBuf,
        pace: impl Fn(u64) -> Turn,
    ) -> Result<()> {
        let at_source = |error| Error::from(error).context(source.display());
        let mut file = File::open(&source).await.map_err(at_source)?;
        let mut writer = self.store.create(name).await.map_err(self.failed(name))?;
        let mut checksum = Checksum::of(name);
        loop {
            let mut piece = Vec::new();
            (&mut file).take(PIECE_BYTES).read_to_end(&mut piece).await.map_err(at_source)?;
            if piece.is_empty() {
                return self.finish(name, writer, checksum.trailer()).await;
            }
            pace(piece.len() as u64).await;
            checksum.0.update(&piece);
            writer = writer.write(piece.into()).await.map_err(self.failed(name))?;
        }
    }

    /// Fetches and checks an object that holds `bytes`, durably into `target` if there is one.
    pub async fn download<Turn: Future<Output = ()>>(
        &self,
        (name, bytes): (&str, u64),
        target: Option<PathBuf>,
        pace: impl Fn(u64) -> Turn,
    ) -> Result<()> {
        let mut file = match &target {
            Some(target) => Some(tokio::io::BufWriter::with_capacity(
                PIECE_BYTES as usize,
                File::create(target).await?,
            )),
            None => None,
        };
        // Not every server answers a request for a range as it should, so it is fetched whole. It waits
        // for its turn beforehand, so that no request is held open meanwhile.
        pace(bytes).await;
        let mut pieces = self.store.read(name).await.map_err(self.unread(name))?;
        let (mut checksum, mut trailer, mut left) =
            (Checksum::of(name), Vec::new(), bytes as usize);
        while trailer.len() as u64 <= TRAILER_BYTES
            && let Some(piece) = pieces.try_next().await.map_err(self.unread(name))?
        {
            let (data, rest) = piece.split_at(piece.len().min(left));
            checksum.0.update(data);
            trailer.extend(rest);
            left -= data.len();
            if let Some(file) = &mut file {
                file.write_all(data).await?;
            }
        }
        self.check(name, &checksum, &trailer)?;
        if let Some(file) = &mut file {
            file.flush().await?;
            file.get_ref().sync_all().await?;
        }
        Ok(())
    }

    pub(crate) async fn list(&self, folder: &str) -> Result<Listing> {
        self.store.list(folder).await.map_err(self.failed(folder))
    }

    /// How many bytes each object in a folder holds, by its whole name.
    pub(crate) async fn sizes(&self, folder: &str) -> Result<HashMap<String, u64>> {
        let objects = self.list(folder).await?.objects.into_iter();
        Ok(objects.map(|it| (it.name, it.bytes.saturating_sub(TRAILER_BYTES))).collect())
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        self.store.delete(vec![name.into()]).await.map_err(self.failed(name))
    }

    /// Deletes the objects directly in a folder whose whole names are `doomed`.
    pub(crate) async fn delete_in(
        &self,
        folder: &str,
        doomed: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let names = self.list(folder).await?.objects.into_iter().map(|it| it.name);
        let names = names.filter(|name| doomed(name)).collect();
        self.store.delete(names).await.map_err(self.failed(folder))
    }

    pub(crate) async fn sync_name(&self, name: &str) -> Result<()> {
        self.store.sync_name(name).await.map_err(self.failed(name))
    }

    fn check(&self, name: &str, checksum: &Checksum, trailer: &[u8]) -> Result<()> {
        if checksum.trailer() == trailer {
            return Ok(());
        }
        Err(self.damaged(name, "it fails its checksum"))
    }

    fn shown(&self, name: &str) -> String {
        format!("{}/{name}", self.location.place.trim_end_matches('/'))
    }

    pub(crate) fn damaged(&self, name: &str, why: &str) -> Error {
        let error = ErrorKind::Corrupt.error(format!("{} is damaged: {why}", self.shown(name)));
        error.with_hint("Use an earlier backup. `trefoil backup --full` takes one that is whole.")
    }

    /// The error of reading an object.
    fn unread<'a>(&'a self, name: &'a str) -> impl Fn(Failure) -> Error + 'a {
        move |failure| match failure {
            Failure::Missing if name != IDENTITY => self.damaged(name, "it is missing"),
            Failure::Unfit(why) => self.damaged(name, &why),
            failure => self.failed(name)(failure),
        }
    }

    /// The error of any other request.
    fn failed<'a>(&'a self, name: &'a str) -> impl Fn(Failure) -> Error + 'a {
        move |failure| {
            let (kind, why) = match failure {
                Failure::Missing => (ErrorKind::Io, "its folder or its bucket is missing".into()),
                Failure::Denied(why) => (ErrorKind::Forbidden, why),
                Failure::Unfit(why) => (ErrorKind::InvalidParameter, why),
                Failure::Other(why) => (ErrorKind::Io, why),
            };
            let why = self.location.without_secrets(&why);
            let error = kind.error(format!("{}: {why}", self.shown(name)));
            match kind {
                ErrorKind::Io => error.with_hint(
                    "Check that every node can reach the place, and that it has room. Then try again.",
                ),
                _ => error,
            }
        }
    }
}

/// A small object as it is stored.
fn encode(name: &str, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = serde_json::to_vec(value).expect("plain data serialises");
    let mut checksum = Checksum::of(name);
    checksum.0.update(&bytes);
    bytes.extend(checksum.trailer());
    bytes
}

struct Checksum(Xxh3);

impl Checksum {
    fn of(name: &str) -> Self {
        let mut state = Xxh3::new();
        state.update(name.as_bytes());
        Self(state)
    }

    fn trailer(&self) -> Vec<u8> {
        format!("\n{:032x}\n", self.0.digest128()).into_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bucket::UPLOAD_PART_BYTES;

    #[tokio::test]
    async fn a_folder_keeps_the_identity_of_whoever_claimed_it_first() {
        let dir = tempfile::tempdir().unwrap();
        let location = Location { place: dir.path().display().to_string(), options: Vec::new() };
        let first = Repository::prepare(&location).await.unwrap();
        let late = encode(IDENTITY, &Identity { id: "late".into() });
        assert!(first.store.put_if_absent(IDENTITY, late.into()).await.is_ok());
        assert_eq!(Repository::open(&location).await.unwrap().id, first.id);
        assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1);
    }

    #[tokio::test]
    async fn a_file_of_any_length_comes_back_and_no_other_does() {
        let dir = tempfile::tempdir().unwrap();
        let at = |name: &str| dir.path().join(name);
        let location = Location { place: at("place").display().to_string(), options: Vec::new() };
        let repository = Repository::prepare(&location).await.unwrap();
        let at_once = |_| std::future::ready(());
        // The checksum may begin in one piece and end in the next.
        for length in [0, 1, UPLOAD_PART_BYTES - 5, UPLOAD_PART_BYTES + 7] {
            let bytes: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            std::fs::write(at("source"), &bytes).unwrap();
            repository.upload("a", at("source"), at_once).await.unwrap();
            let fetch =
                |name| repository.download((name, length as u64), Some(at("copy")), at_once);
            fetch("a").await.unwrap();
            assert!(std::fs::read(at("copy")).unwrap() == bytes);

            std::fs::copy(at("place/a"), at("place/b")).unwrap();
            let mut stored = std::fs::read(at("place/a")).unwrap();
            stored[length / 2] ^= 1;
            std::fs::write(at("place/a"), stored).unwrap();
            for name in ["a", "b", "c", "../source"] {
                assert_eq!(fetch(name).await.unwrap_err().kind, ErrorKind::Corrupt, "{name}");
            }
        }
    }
}
