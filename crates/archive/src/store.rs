//! Requests to an archive, each with a timeout.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::task::spawn_blocking;

use crate::{Error, Key, Location, Result};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A slower transfer times out.
const MIN_BYTES_PER_SECOND: u64 = 500_000;

/// A directory of an archive. With a key, its objects are encrypted.
#[derive(Clone)]
pub struct Store {
    location: Arc<Location>,
    backend: Arc<dyn ObjectStore>,
    /// Empty, or ends with a slash.
    prefix: String,
    key: Option<Key>,
}

async fn run_request<T>(
    name: &str,
    size_bytes: u64,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T> {
    let timeout = REQUEST_TIMEOUT + Duration::from_secs(size_bytes / MIN_BYTES_PER_SECOND);
    match tokio::time::timeout(timeout, request).await {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(object_store::Error::AlreadyExists { .. })) => Err(Error::AlreadyExists(name.into())),
        Ok(Err(object_store::Error::NotFound { .. })) => Err(Error::NotFound(name.into())),
        Ok(Err(error)) => Err(Error::Unavailable(error.to_string())),
        Err(_) => Err(Error::Unavailable(format!("no reply within {} s", timeout.as_secs()))),
    }
}

impl Store {
    pub async fn open_location(location: &Location) -> Result<Self> {
        let (location, opened) = (Arc::new(location.clone()), location.clone());
        let backend = run_request("", 0, async { Ok(spawn_blocking(move || opened.open_backend()).await?) }).await??;
        Ok(Self { location, backend, prefix: String::new(), key: None })
    }

    pub fn open_directory(&self, name: &str) -> Self {
        Self { prefix: format!("{}{name}/", self.prefix), ..self.clone() }
    }

    pub fn with_key(self, key: Key) -> Self {
        Self { key: Some(key), ..self }
    }

    fn get_path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    /// Fails with `AlreadyExists` instead of replacing an object. After another error, the object may exist.
    pub async fn create_object(&self, name: &str, contents: Bytes) -> Result<()> {
        self.put_object(name, contents, PutMode::Create).await
    }

    pub async fn write_object(&self, name: &str, contents: Bytes) -> Result<()> {
        self.put_object(name, contents, PutMode::Overwrite).await
    }

    async fn put_object(&self, name: &str, contents: Bytes, mode: PutMode) -> Result<()> {
        let (path, size_bytes) = (self.get_path(name), contents.len() as u64);
        let (store, encrypted_path) = (self.clone(), path.clone());
        let prepare_object = move || {
            store.location.find_directory()?;
            Ok(store.key.map_or_else(|| contents.clone(), |key| key.encrypt_object(&encrypted_path, &contents).into()))
        };
        let object: Result<Bytes> =
            run_request(&path, size_bytes, async { Ok(spawn_blocking(prepare_object).await?) }).await?;
        let location = Path::from(&*path);
        run_request(&path, size_bytes, self.backend.put_opts(&location, object?.into(), mode.into())).await.map(drop)
    }

    pub async fn read_object(&self, name: &str) -> Result<Bytes> {
        let path = self.get_path(name);
        let reply = run_request(&path, 0, self.backend.get(&Path::from(&*path))).await?;
        let object = run_request(&path, reply.meta.size, reply.bytes()).await?;
        let Some(key) = self.key else { return Ok(object) };
        let decrypt_object = move || key.decrypt_object(&path, object.into()).ok_or(Error::Damaged(path));
        spawn_blocking(decrypt_object).await.map_err(|error| Error::Unavailable(error.to_string()))?.map(Bytes::from)
    }

    pub async fn has_object(&self, name: &str) -> Result<bool> {
        let path = self.get_path(name);
        match run_request(&path, 0, self.backend.head(&Path::from(&*path))).await {
            Err(Error::NotFound(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Returns the sorted names of the objects, those in subdirectories included.
    pub async fn list_objects(&self) -> Result<Vec<String>> {
        self.list_objects_after(None).await
    }

    pub async fn list_objects_after(&self, name: Option<&str>) -> Result<Vec<String>> {
        let (prefix, mut names) = (Path::from(&*self.prefix), Vec::new());
        let mut objects = match name {
            Some(name) => self.backend.list_with_offset(Some(&prefix), &Path::from(self.get_path(name))),
            None => self.backend.list(Some(&prefix)),
        };
        while let Some(object) = run_request(&self.prefix, 0, async { objects.next().await.transpose() }).await? {
            names.extend(object.location.as_ref().strip_prefix(&self.prefix).map(str::to_owned));
        }
        names.sort_unstable();
        Ok(names)
    }

    pub async fn list_directories(&self) -> Result<Vec<String>> {
        let path = Path::from(&*self.prefix);
        let listing = run_request(&self.prefix, 0, self.backend.list_with_delimiter(Some(&path)));
        Ok(listing.await?.common_prefixes.iter().filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    /// A missing object is no error.
    pub async fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        let paths: Vec<_> = names.iter().map(|name| Ok(Path::from(self.get_path(name)))).collect();
        let mut results = self.backend.delete_stream(stream::iter(paths).boxed());
        loop {
            // One request deletes up to 1,000 objects.
            match run_request(&self.prefix, 60 * MIN_BYTES_PER_SECOND, async { results.next().await.transpose() }).await
            {
                Ok(None) => return Ok(()),
                Ok(Some(_)) | Err(Error::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
}
