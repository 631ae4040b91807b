//! The few requests that are made of a place, whether it is a folder or a bucket.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};

use crate::bucket::{self, Upload};
use crate::folder::{Draft, Folder};

/// What is read from a file, or written to one, at a time.
pub(crate) const PIECE_BYTES: u64 = 2 << 20;

#[derive(Clone)]
pub(crate) enum Store {
    Folder(Folder),
    Bucket(Arc<dyn ObjectStore>),
}

/// Why a request has failed. A bucket's words may hold secrets.
pub(crate) enum Failure {
    Missing,
    /// The store does not accept the credentials.
    Denied(String),
    /// The name is one that none may have, or something else has it.
    Unfit(String),
    Other(String),
}

type Outcome<T> = Result<T, Failure>;

/// What is directly in a folder, by whole names.
#[derive(Default)]
pub(crate) struct Listing {
    pub objects: Vec<Object>,
    pub folders: Vec<String>,
}

pub(crate) struct Object {
    pub name: String,
    pub bytes: u64,
    /// By the store's clock.
    pub modified: SystemTime,
}

impl Listing {
    pub fn add(&mut self, name: String, bytes: u64, modified: SystemTime) {
        self.objects.push(Object { name, bytes, modified });
    }
}

/// An object that is being written. It appears whole and durable, or not at all.
pub(crate) enum Writer {
    Folder(Draft),
    Bucket(Box<Upload>),
}

impl Store {
    pub async fn read(&self, name: &str) -> Outcome<BoxStream<'static, Outcome<Bytes>>> {
        let path = request(name).await?;
        let file = match self.clone() {
            Self::Bucket(it) => return Ok(bucket::download(it, path).await?.err_into().boxed()),
            Self::Folder(it) => blocking(move || it.open(path.as_ref())).await?,
        };
        let next = |file: std::fs::File| {
            blocking(move || {
                let mut piece = Vec::new();
                (&file).take(PIECE_BYTES).read_to_end(&mut piece)?;
                Ok((!piece.is_empty()).then(|| (piece.into(), file)))
            })
        };
        Ok(stream::try_unfold(file, next).boxed())
    }

    pub async fn create(&self, name: &str) -> Outcome<Writer> {
        let path = request(name).await?;
        Ok(match self.clone() {
            Self::Folder(it) => Writer::Folder(blocking(move || it.create(path.as_ref())).await?),
            Self::Bucket(it) => Writer::Bucket(Upload::new(it, path).into()),
        })
    }

    /// Writes a small object, unless there is one of that name. Of two that try at once, one does.
    pub async fn put_if_absent(&self, name: &str, bytes: Bytes) -> Outcome<()> {
        use object_store::Error::{AlreadyExists, NotImplemented};
        let path = request(name).await?;
        let bucket = match self.clone() {
            Self::Folder(it) => {
                return blocking(move || it.put_if_absent(path.as_ref(), &bytes)).await;
            }
            Self::Bucket(it) => it,
        };
        let lacks_conditions = |error: &object_store::Error| {
            matches!(error, NotImplemented { .. }) || error.to_string().contains("NotImplemented")
        };
        match bucket.put_opts(&path, bytes.clone().into(), PutMode::Create.into()).await {
            Ok(_) | Err(AlreadyExists { .. }) => {}
            Err(error) if lacks_conditions(&error) => _ = bucket.put(&path, bytes.into()).await?,
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Makes durable the name of an object that somebody else has written, who may have been stopped.
    pub async fn sync_name(&self, name: &str) -> Outcome<()> {
        let path = request(name).await?;
        let Self::Folder(it) = self.clone() else { return Ok(()) };
        blocking(move || it.sync_name(path.as_ref())).await
    }

    pub async fn list(&self, folder: &str) -> Outcome<Listing> {
        let path = request(folder).await?;
        let found = match self.clone() {
            Self::Folder(it) => return blocking(move || it.list(path.as_ref())).await,
            Self::Bucket(it) => it.list_with_delimiter(Some(&path)).await?,
        };
        let folders = found.common_prefixes.into_iter().map(Into::into).collect();
        let mut listing = Listing { folders, objects: Vec::new() };
        for it in found.objects {
            listing.add(it.location.into(), it.size, it.last_modified.into());
        }
        Ok(listing)
    }

    /// The names of some of the things in the place, if it holds any.
    pub async fn sample(&self) -> Outcome<Vec<String>> {
        match self.clone() {
            Self::Folder(it) => blocking(move || it.contents()).await,
            Self::Bucket(it) => {
                Ok(it.list(None).take(8).map_ok(|it| it.location.into()).try_collect().await?)
            }
        }
    }

    /// Deletes those of the objects that exist. A bucket takes a thousand in each request.
    pub async fn delete(&self, names: Vec<String>) -> Outcome<()> {
        let paths = stream::iter(names).then(|name| async move { request(&name).await });
        let mut outcomes = match self.clone() {
            Self::Folder(it) => {
                let delete = move |path: Path| {
                    let folder = it.clone();
                    blocking(move || folder.delete(path.as_ref()))
                };
                paths.and_then(delete).boxed()
            }
            Self::Bucket(it) => {
                let paths = stream::iter(paths.try_collect::<Vec<_>>().await?).map(Ok).boxed();
                it.delete_stream(paths).map_ok(drop).err_into().boxed()
            }
        };
        while let Some(outcome) = outcomes.next().await {
            if !matches!(outcome, Err(Failure::Missing)) {
                outcome?;
            }
        }
        Ok(())
    }
}

impl Writer {
    pub async fn write(self, piece: Bytes) -> Outcome<Self> {
        match self {
            Self::Folder(mut it) => {
                blocking(move || it.write(&piece).map(|()| Self::Folder(it))).await
            }
            Self::Bucket(mut it) => Ok(it.write(&piece).await.map(|()| Self::Bucket(it))?),
        }
    }

    pub async fn finish(self) -> Outcome<()> {
        match self {
            Self::Folder(it) => blocking(move || it.finish()).await,
            Self::Bucket(it) => Ok(it.finish().await?),
        }
    }
}

/// Every request begins here. Names come from backups, and so from outside. None may lead out of the place.
async fn request(name: &str) -> Outcome<Path> {
    #[cfg(test)]
    crate::simulation::delay().await;
    let path = Path::parse(name).ok().filter(|path| path.as_ref() == name);
    path.ok_or_else(|| Failure::Unfit(format!("{name:?} names no object")))
}

pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Outcome<T> {
    Ok(tokio::task::spawn_blocking(work).await.map_err(io::Error::other)??)
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Missing,
            io::ErrorKind::InvalidInput => Self::Unfit(error.to_string()),
            _ => Self::Other(error.to_string()),
        }
    }
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        match error {
            NotFound { .. } => Self::Missing,
            PermissionDenied { .. } | Unauthenticated { .. } => Self::Denied(error.to_string()),
            error => Self::Other(error.to_string()),
        }
    }
}
