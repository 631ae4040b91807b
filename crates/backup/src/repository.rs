//! Reading and writing the objects of a place that holds backups, each with its checksum.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use trefoil_model::{Error, ErrorKind, Result};
use xxhash_rust::xxh3::Xxh3;

use crate::Location;

const IDENTITY: &str = "trefoil-backups";
/// The checksum at the end of each object is 32 hexadecimal digits, on a line of their own.
const TRAILER_BYTES: u64 = 34;
/// What is read from a file, or written to one, at a time.
const PIECE_BYTES: u64 = 2 << 20;
/// A larger file is sent in parts of this size. S3 allows none below 5 MiB.
const UPLOAD_PART_BYTES: usize = 8 << 20;

/// An open place that holds backups.
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    pub(crate) location: Location,
    /// Tells it from another place with the same path, on another host.
    pub id: String,
}

impl Repository {
    /// Opens a place that has been [prepared](Self::prepare).
    pub async fn open(location: &Location) -> Result<Self> {
        let unnamed = Self::unnamed(location)?;
        if !unnamed.has(IDENTITY).await? {
            return Err(location.not_found());
        }
        Ok(Self { id: unnamed.get(IDENTITY).await?, ..unnamed })
    }

    /// Opens a place, and first makes it one that holds backups if it is not.
    pub async fn prepare(location: &Location) -> Result<Self> {
        if let Some(folder) = location.folder() {
            // It will hold every row, and what is kept of each password.
            let made =
                tokio::fs::DirBuilder::new().recursive(true).mode(0o770).create(&folder).await;
            made.map_err(|error| Error::from(error).context(folder.display()))?;
        }
        let unnamed = Self::unnamed(location)?;
        if !unnamed.has(IDENTITY).await? {
            unnamed.put(IDENTITY, &format!("{:032x}", rand::random::<u128>())).await?;
        }
        Self::open(location).await
    }

    fn unnamed(location: &Location) -> Result<Self> {
        Ok(Self { store: location.connect()?, location: location.clone(), id: String::new() })
    }

    async fn has(&self, name: &str) -> Result<bool> {
        match self.store.get(&path(name)?).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            outcome => outcome.map(|_| true).map_err(self.failed(name)),
        }
    }

    /// Writes a small object, as JSON.
    pub(crate) async fn put(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let mut bytes = serde_json::to_vec(value).expect("plain data serialises");
        let mut checksum = Checksum::of(name);
        checksum.0.update(&bytes);
        bytes.extend(checksum.trailer());
        self.store.put(&path(name)?, bytes.into()).await.map_err(self.failed(name))?;
        self.sync(name).await
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let bytes = self.get_bytes(name).await?;
        serde_json::from_slice(&bytes).map_err(|error| self.damaged(name, &error.to_string()))
    }

    pub(crate) async fn get_bytes(&self, name: &str) -> Result<Bytes> {
        let found = self.store.get(&path(name)?).await.map_err(self.failed(name))?;
        let mut bytes = found.bytes().await.map_err(self.failed(name))?;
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
        let writer = BufWriter::with_capacity(self.store.clone(), path(name)?, UPLOAD_PART_BYTES);
        let (mut writer, mut checksum) = (writer.with_max_concurrency(2), Checksum::of(name));
        let sent = async {
            loop {
                let mut piece = Vec::new();
                (&mut file).take(PIECE_BYTES).read_to_end(&mut piece).await.map_err(at_source)?;
                if piece.is_empty() {
                    break writer.put(checksum.trailer().into()).await.map_err(self.failed(name));
                }
                pace(piece.len() as u64).await;
                checksum.0.update(&piece);
                writer.put(piece.into()).await.map_err(self.failed(name))?;
            }
        };
        if let Err(error) = sent.await {
            let _ = writer.abort().await;
            return Err(error);
        }
        let unfinished = |error| self.unreachable(name, error);
        writer.shutdown().await.map_err(unfinished)?;
        self.sync(name).await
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
        let mut pieces =
            self.store.get(&path(name)?).await.map_err(self.failed(name))?.into_stream();
        let (mut checksum, mut trailer, mut left) =
            (Checksum::of(name), Vec::new(), bytes as usize);
        while trailer.len() as u64 <= TRAILER_BYTES
            && let Some(piece) = pieces.try_next().await.map_err(self.failed(name))?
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

    /// The objects under a prefix, at any depth.
    pub(crate) async fn list(&self, prefix: &str) -> Result<Vec<ObjectMeta>> {
        self.store.list(Some(&path(prefix)?)).try_collect().await.map_err(self.failed(prefix))
    }

    /// The folders directly under a prefix.
    pub(crate) async fn folders(&self, prefix: &str) -> Result<Vec<String>> {
        let found = self.store.list_with_delimiter(Some(&path(prefix)?)).await;
        Ok(found
            .map_err(self.failed(prefix))?
            .common_prefixes
            .into_iter()
            .map(Into::into)
            .collect())
    }

    /// How many bytes each object under a prefix holds, by its whole name.
    pub async fn sizes(&self, prefix: &str) -> Result<HashMap<String, u64>> {
        let size = |it: ObjectMeta| (it.location.into(), it.size.saturating_sub(TRAILER_BYTES));
        Ok(self.list(prefix).await?.into_iter().map(size).collect())
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        match self.store.delete(&path(name)?).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            outcome => outcome.map_err(self.failed(name)),
        }
    }

    /// Makes a file in a folder durable, with its name. An object store has done that when it answers.
    pub async fn sync(&self, name: &str) -> Result<()> {
        let Some(folder) = self.location.folder() else { return Ok(()) };
        for path in folder.join(name).ancestors().take_while(|it| it.starts_with(&folder)) {
            let synced = async { File::open(path).await?.sync_all().await };
            synced.await.map_err(|error| Error::from(error).context(path.display()))?;
        }
        Ok(())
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

    fn unreachable(&self, name: &str, error: impl std::fmt::Display) -> Error {
        let error = ErrorKind::Io.error(format!("{}: {error}", self.shown(name)));
        error.with_hint(
            "Check that every node can reach the place, and that it has room. Then try again.",
        )
    }

    fn failed<'a>(&'a self, name: &'a str) -> impl Fn(object_store::Error) -> Error + 'a {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        move |error| match error {
            NotFound { .. } if name != IDENTITY => self.damaged(name, "it is missing"),
            PermissionDenied { .. } | Unauthenticated { .. } => {
                ErrorKind::Forbidden.error(format!("{}: {error}", self.shown(name)))
            }
            error => self.unreachable(name, error),
        }
    }
}

/// Names come from backups, and so from outside. None may lead out of the place.
fn path(name: &str) -> Result<Path> {
    Path::parse(name).map_err(|_| ErrorKind::Corrupt.error(format!("{name:?} names no object")))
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
