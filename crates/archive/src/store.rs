//! Requests to an archive, each with a timeout.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::task::spawn_blocking;

use crate::directory::write_file;
use crate::{Error, Key, Location, Result};

/// The timeout of a request without a body. A body adds its size divided by `MIN_BYTES_PER_SECOND`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The lowest transfer rate at which a request to the archive does not time out.
const MIN_BYTES_PER_SECOND: u64 = 500_000;

/// A directory of an archive. With a key, its objects are encrypted.
#[derive(Clone)]
pub struct Store {
    backend: Arc<dyn ObjectStore>,
    /// Absent for a bucket.
    root_directory: Option<PathBuf>,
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
        let location = location.clone();
        let (backend, root_directory) =
            run_request("", 0, async { Ok(spawn_blocking(move || location.open_backend()).await?) }).await??;
        Ok(Self { backend, root_directory, prefix: String::new(), key: None })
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
        let (key, encrypted_path) = (self.key, path.clone());
        let encrypt_object =
            move || key.map_or_else(|| contents.clone(), |key| key.encrypt_object(&encrypted_path, &contents).into());
        let request = async {
            let (object, location): (Bytes, _) = (spawn_blocking(encrypt_object).await?, Path::from(&*path));
            match self.root_directory.clone() {
                Some(root) => spawn_blocking(move || write_file(&root, &location, &object, &mode)).await?,
                None => self.backend.put_opts(&location, object.into(), mode.into()).await.map(drop),
            }
        };
        run_request(&path, size_bytes, request).await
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    async fn open_store(path: &std::path::Path) -> Store {
        let location = format!("file://{}", path.display()).parse().unwrap();
        Store::open_location(&location).await.unwrap().open_directory("a").open_directory("b")
    }

    #[tokio::test]
    async fn object_in_a_directory_is_created_once_and_can_be_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path()).await;
        store.create_object("name", "first".into()).await.unwrap();
        assert_eq!(store.create_object("name", "second".into()).await, Err(Error::AlreadyExists("a/b/name".into())));
        assert_eq!(store.read_object("name").await.unwrap(), "first");
        store.write_object("name", "third".into()).await.unwrap();
        assert_eq!(store.read_object("name").await.unwrap(), "third");
        assert_eq!(std::fs::read_dir(directory.path().join("a/b")).unwrap().count(), 1);
    }

    /// The only blocking thread runs the encryption, then the rename, and then the write itself.
    #[test]
    fn write_does_not_create_a_directory_that_disappears_during_it() {
        let directory = tempfile::tempdir().unwrap();
        let [path, hidden_path] = ["archive", "hidden"].map(|name| directory.path().join(name));
        std::fs::create_dir(&path).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_time().build();
        runtime.unwrap().block_on(async {
            let (store, (start_sender, start_receiver)) = (open_store(&path).await, mpsc::channel());
            spawn_blocking(move || start_receiver.recv());
            let mut write = store.write_object("name", "contents".into()).boxed();
            assert!(futures::poll!(&mut write).is_pending());
            let renamed_path = path.clone();
            let rename = spawn_blocking(move || std::fs::rename(renamed_path, hidden_path));
            start_sender.send(()).unwrap();
            rename.await.unwrap().unwrap();
            assert!(matches!(write.await, Err(Error::Unavailable(_))) && !path.exists());
        });
    }
}
