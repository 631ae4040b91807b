//! Large transfers to and from a bucket: a download that resumes, and an upload that leaves no parts behind.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, GetRange, MultipartUpload, ObjectStore, ObjectStoreExt, Result};
use tokio::task::JoinSet;

/// A larger file is sent in parts of this size. S3 allows none below 5 MiB.
pub(crate) const UPLOAD_PART_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 2;

/// An object's bytes. The client resumes a request only shortly after its start, so one that breaks later is
/// followed by a new one, for as long as each brings something.
pub(crate) async fn download(
    store: Arc<dyn ObjectStore>,
    path: Path,
) -> Result<BoxStream<'static, Result<Bytes>>> {
    let first = store.get(&path).await?;
    let object = Arc::new((store, path, first.meta.e_tag.clone()));
    let next = move |(mut pieces, offset): (BoxStream<'static, Result<Bytes>>, u64)| {
        let object = object.clone();
        async move {
            let (store, path, version) = &*object;
            let mut piece = pieces.try_next().await;
            if piece.is_err() {
                let (range, if_match) = (Some(GetRange::Offset(offset)), version.clone());
                let rest = GetOptions { range, if_match, ..GetOptions::default() };
                pieces = store.get_opts(path, rest).await?.into_stream();
                piece = pieces.try_next().await;
            }
            let Some(piece) = piece? else { return Ok(None) };
            let offset = offset + piece.len() as u64;
            Ok(Some((piece, (pieces, offset))))
        }
    };
    Ok(stream::try_unfold((first.into_stream(), 0), next).boxed())
}

/// An object that is being sent. A store keeps, and charges for, the parts of one that is never finished, so
/// dropping this aborts it.
pub(crate) struct Upload {
    store: Arc<dyn ObjectStore>,
    path: Path,
    unsent: BytesMut,
    multipart: Option<Box<dyn MultipartUpload>>,
    parts: JoinSet<Result<()>>,
}

impl Upload {
    pub fn new(store: Arc<dyn ObjectStore>, path: Path) -> Self {
        Self { store, path, unsent: BytesMut::new(), multipart: None, parts: JoinSet::new() }
    }

    pub async fn write(&mut self, piece: &[u8]) -> Result<()> {
        self.unsent.extend_from_slice(piece);
        while self.unsent.len() > UPLOAD_PART_BYTES {
            self.wait_for_all_but(PARTS_AT_ONCE - 1).await?;
            let multipart = match &mut self.multipart {
                Some(begun) => begun,
                none => none.insert(self.store.put_multipart(&self.path).await?),
            };
            let part = self.unsent.split_to(UPLOAD_PART_BYTES).freeze();
            self.parts.spawn(multipart.put_part(part.into()));
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<()> {
        self.wait_for_all_but(0).await?;
        let rest = self.unsent.split().freeze().into();
        let Some(multipart) = &mut self.multipart else {
            return self.store.put(&self.path, rest).await.map(drop);
        };
        multipart.put_part(rest).await?;
        multipart.complete().await?;
        self.multipart = None;
        Ok(())
    }

    async fn wait_for_all_but(&mut self, parts: usize) -> Result<()> {
        while self.parts.len() > parts
            && let Some(outcome) = self.parts.join_next().await
        {
            outcome??;
        }
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some(mut multipart) = self.multipart.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let mut parts = std::mem::take(&mut self.parts);
            runtime.spawn(async move {
                parts.shutdown().await;
                multipart.abort().await
            });
        }
    }
}
