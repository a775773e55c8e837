//! Atomic writes, durable appends, locks and versioned JSON files. Every store of the replicas and the sites builds on these.

mod append;
mod atomic;
mod config_path;
mod directory;
mod lock;
mod page_cache;
mod versioned;

pub use append::AppendFile;
pub use atomic::{
    PRIVATE_MODE, PUBLIC_MODE, copy_atomically, read_if_present, remove_durably, sync_directory, write_atomically,
    write_if_changed,
};
pub use config_path::{LOCAL_CONFIG_HEADER, resolve_config_path};
pub use directory::{copy_directory, inherit_owner};
pub use lock::FileLock;
pub use page_cache::{reload_file, reload_path, sync_file};
pub use versioned::{Versioned, decode_versioned, encode_versioned, read_versioned, write_versioned};
