//! Compares the files of a backup's task directory with the replicas', since the node that writes it can be outdated.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use pessimist_files::copy_atomically;
use pessimist_ledger::{Node, NodeRole};

use crate::peers::Peers;

/// Covers the digest of a large reference log.
const DIGEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns `None` unless `relative_path` names a readable file in `directory`.
pub fn compute_file_digest(directory: &Path, relative_path: &str) -> Option<String> {
    let is_inside = Path::new(relative_path).components().all(|component| matches!(component, Component::Normal(_)));
    let file = File::open(Some(directory.join(relative_path)).filter(|path| is_inside && path.is_file())?).ok()?;
    Some(blake3::Hasher::new().update_reader(file).ok()?.finalize().to_string())
}

fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { paths.extend(list_files(&path)?) } else { paths.push(path) }
    }
    Ok(paths)
}

/// Lists each file of `saved` that differs in `staged`, the copy of node `own_name`'s directory, if another replica confirms
/// its content and those that may have it are a majority. Neither a scratch file nor a minority that missed an update does that.
pub async fn list_confirmed_files(
    saved: &Path,
    staged: &Path,
    own_name: &str,
    nodes: &[Node],
    peers: &Peers,
) -> io::Result<Vec<String>> {
    let files = if saved.is_dir() { list_files(saved)? } else { Vec::new() };
    let find_changed_file = |path: &PathBuf| {
        let relative_path = path.strip_prefix(saved).ok()?.to_str()?;
        let digest = compute_file_digest(saved, relative_path)?;
        let is_changed = compute_file_digest(staged, relative_path).as_ref() != Some(&digest);
        is_changed.then(|| (relative_path.to_owned(), digest))
    };
    let (paths, digests): (Vec<_>, Vec<_>) = files.iter().filter_map(find_changed_file).unzip();
    if paths.is_empty() {
        return Ok(paths);
    }
    // A replica that is rejoining is a voter twice.
    let voters: BTreeMap<_, _> =
        nodes.iter().filter(|node| node.role == NodeRole::Voter).map(|node| (node.name.as_str(), node)).collect();
    let requests = voters.values().map(async |voter| match voter.name == own_name {
        true => Some(vec![None; paths.len()]),
        false => peers.get_node_peer(voter).fetch_task_digests(&paths, DIGEST_TIMEOUT).await.ok(),
    });
    let replies: Vec<_> = join_all(requests).await.into_iter().flatten().collect();
    let is_confirmed = |index: usize| {
        let digest = Some(digests[index].clone());
        let opponent_count = replies.iter().filter(|reply| reply.get(index) != Some(&digest)).count();
        opponent_count < replies.len() && 2 * opponent_count < voters.len()
    };
    Ok(paths.into_iter().enumerate().filter(|(index, _)| is_confirmed(*index)).map(|(_, path)| path).collect())
}

/// Copies `paths` from `saved` over `staged`, the copy of node `own_name`'s directory.
pub fn keep_saved_files(saved: &Path, staged: &Path, own_name: &str, paths: &[String]) -> io::Result<()> {
    for path in paths {
        let target = staged.join(path);
        let has_other_layout = target.is_dir() || target.ancestors().skip(1).any(Path::is_file);
        if !has_other_layout {
            tracing::warn!("the backup keeps its {path}, which other replicas have, instead of that of {own_name}");
            let file = File::open(saved.join(path))?;
            target.parent().map(fs::create_dir_all).transpose()?;
            copy_atomically(&target, &file, file.metadata()?.mode())?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_outside_the_directory_has_no_digest() {
        let root = tempfile::tempdir().unwrap();
        let (directory, path) = (root.path().join("task"), root.path().join("file"));
        fs::create_dir(&directory).unwrap();
        fs::write(&path, "text").unwrap();
        assert!(compute_file_digest(root.path(), "file").is_some());
        for relative_path in ["../file", path.to_str().unwrap(), ""] {
            assert_eq!(compute_file_digest(&directory, relative_path), None, "{relative_path}");
        }
    }
}
