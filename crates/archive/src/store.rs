//! Requests to an archive, each with a timeout.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use tokio::task::spawn_blocking;

use crate::directory::write_file;
use crate::requests::{MIN_BYTES_PER_SECOND, RequestRunner};
use crate::{Error, Key, Location, Result};

static IS_FORBIDDEN: AtomicBool = AtomicBool::new(false);

/// Makes every archive unavailable to this process.
pub fn forbid_archives() {
    IS_FORBIDDEN.store(true, Ordering::SeqCst);
}

/// A directory of an archive. With a key, its objects are encrypted.
#[derive(Clone)]
pub struct Store {
    backend: Arc<dyn ObjectStore>,
    runner: RequestRunner,
    /// Absent for a bucket.
    root_directory: Option<PathBuf>,
    /// Empty, or ends with a slash.
    prefix: String,
    key: Option<Key>,
}

type Items<T> = BoxStream<'static, object_store::Result<T>>;

/// Owns the stream during the read, which can outlast its caller.
async fn read_next_item<T>(mut items: Items<T>) -> object_store::Result<Option<(T, Items<T>)>> {
    Ok(items.try_next().await?.map(|item| (item, items)))
}

impl Store {
    pub async fn open_location(location: &Location) -> Result<Self> {
        if IS_FORBIDDEN.load(Ordering::SeqCst) {
            return Err(Error::Unavailable("this process must not use an archive".into()));
        }
        let (runner, location) = (RequestRunner::new(location), location.clone());
        let open_backend = async { Ok(spawn_blocking(move || location.open_backend()).await?) };
        let (backend, root_directory) = runner.run_request("", 0, open_backend).await??;
        Ok(Self { backend, runner, root_directory, prefix: String::new(), key: None })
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
        let object: Bytes =
            spawn_blocking(encrypt_object).await.map_err(|error| Error::Unavailable(error.to_string()))?;
        let (backend, root_directory, location) =
            (self.backend.clone(), self.root_directory.clone(), Path::from(&*path));
        let request = async move {
            match root_directory {
                Some(root) => spawn_blocking(move || write_file(&root, &location, &object, &mode)).await?,
                None => backend.put_opts(&location, object.into(), mode.into()).await.map(drop),
            }
        };
        self.runner.run_request(&path, size_bytes, request).await
    }

    pub async fn read_object(&self, name: &str) -> Result<Bytes> {
        let path = self.get_path(name);
        let (backend, location) = (self.backend.clone(), Path::from(&*path));
        let reply = self.runner.run_request(&path, 0, async move { backend.get(&location).await }).await?;
        let object = self.runner.run_request(&path, reply.meta.size, reply.bytes()).await?;
        let Some(key) = self.key else { return Ok(object) };
        let decrypt_object = move || key.decrypt_object(&path, object.into()).ok_or(Error::Damaged(path));
        spawn_blocking(decrypt_object).await.map_err(|error| Error::Unavailable(error.to_string()))?.map(Bytes::from)
    }

    pub async fn has_object(&self, name: &str) -> Result<bool> {
        let path = self.get_path(name);
        let (backend, location) = (self.backend.clone(), Path::from(&*path));
        match self.runner.run_request(&path, 0, async move { backend.head(&location).await }).await {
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
        while let Some((ObjectMeta { location, .. }, rest)) =
            self.runner.run_request(&self.prefix, 0, read_next_item(objects)).await?
        {
            names.extend(location.as_ref().strip_prefix(&self.prefix).map(str::to_owned));
            objects = rest;
        }
        names.sort_unstable();
        Ok(names)
    }

    pub async fn list_directories(&self) -> Result<Vec<String>> {
        let (backend, path) = (self.backend.clone(), Path::from(&*self.prefix));
        let listing =
            self.runner.run_request(&self.prefix, 0, async move { backend.list_with_delimiter(Some(&path)).await });
        Ok(listing.await?.common_prefixes.iter().filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    /// A missing object is no error.
    pub async fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        let paths: Vec<_> = names.iter().map(|name| Ok(Path::from(self.get_path(name)))).collect();
        let results = self.backend.delete_stream(stream::iter(paths).boxed());
        let ignore_absence = |result: object_store::Result<Path>| match result {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            result => result.map(drop),
        };
        let mut results = results.map(ignore_absence).boxed();
        // One request deletes up to 1,000 objects.
        let size_bytes = 60 * MIN_BYTES_PER_SECOND;
        while let Some(((), rest)) = self.runner.run_request(&self.prefix, size_bytes, read_next_item(results)).await? {
            results = rest;
        }
        Ok(())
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
