//! Finds a directory of the log that has lost its files. It may be a mount point without its disk, and the site's other
//! rows alone would give a worse policy.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use pessimist_import::{ImportError, count_file_rows, list_log_files};
use pessimist_site_store::{IMPORT_FILE, ImportRecord, LogInventory, SiteConfig, read_record};

/// The share of the log's rows that must remain when a subdirectory is emptied, as a retention job does routinely.
const MIN_REMAINING_SHARE: f64 = 0.75;

/// Returns the inventory to record, which stays that of the last import while there is an error.
pub fn check_log_paths(config: &SiteConfig) -> (LogInventory, Option<ImportError>) {
    let record = read_record::<ImportRecord>(&config.data_directory.join(IMPORT_FILE)).ok().flatten();
    compare_inventory(&config.logs, record.map(|record| record.inventory).unwrap_or_default())
}

/// Counts the earlier rows of each file that another one was moved over, as a longer export of the same month is.
fn count_superseded_rows(earlier: &LogInventory, current: &LogInventory) -> u64 {
    let removed_files = earlier.file_sizes.iter().filter(|(file, _)| !current.file_sizes.contains_key(*file));
    let removed_sizes = BTreeSet::from_iter(removed_files.map(|(_, size)| size));
    let is_superseded = |(file, size): &(&PathBuf, &[u64; 2])| {
        current.file_sizes.get(*file).is_some_and(|new_size| new_size != *size && removed_sizes.contains(new_size))
    };
    earlier.file_sizes.iter().filter(is_superseded).map(|(_, [row_count, _])| *row_count).fold(0, u64::saturating_add)
}

fn compare_inventory(logs: &[PathBuf], earlier: LogInventory) -> (LogInventory, Option<ImportError>) {
    // The import itself refuses a missing entry.
    let Ok(roots) = logs.iter().map(|path| path.canonicalize()).collect::<Result<BTreeSet<_>, _>>() else {
        return (earlier, None);
    };
    let is_in_logs = |path: &&Path| roots.iter().any(|root| path.starts_with(root));
    let files = BTreeSet::from_iter(list_log_files(&Vec::from_iter(&roots)).unwrap_or_default());
    let directories = files.iter().flat_map(|file| file.ancestors().skip(1).take_while(is_in_logs));
    let measure_file = |file: &PathBuf| [count_file_rows(file), file.metadata().map_or(0, |metadata| metadata.len())];
    let mut file_sizes = BTreeMap::from_iter(files.iter().map(|file| (file.clone(), measure_file(file))));
    let row_count = file_sizes.values().map(|[row_count, _]| *row_count).fold(0, u64::saturating_add);
    file_sizes.retain(|file, _| file.to_str().is_some());
    let current = LogInventory {
        // JSON cannot hold a path that is not UTF-8.
        directories: directories.filter_map(Path::to_str).map(PathBuf::from).collect(),
        row_count,
        file_sizes,
    };
    let expected_row_count = earlier.row_count.saturating_sub(count_superseded_rows(&earlier, &current));
    let check_directory = |path: &PathBuf| {
        let (min_share, remedy) =
            if roots.contains(path) { (1.0, "remove it from `logs`") } else { (MIN_REMAINING_SHARE, "delete it") };
        // Files that were moved within the log keep their rows, also if they were compressed.
        let has_shrunk = (current.row_count as f64) < min_share * expected_row_count as f64;
        let is_lost = has_shrunk && is_in_logs(&path.as_path()) && path.symlink_metadata().is_ok();
        let error = is_lost.then(|| list_log_files(&[path]).err())??;
        Some(error.append_message(&format!("; mount it again, or {remedy}")))
    };
    let error = earlier.directories.difference(&current.directories).find_map(check_directory);
    (if error.is_some() { earlier } else { current }, error)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn write_logs(files: &[(&str, usize)]) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        for (name, row_count) in files {
            let path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "1\n".repeat(*row_count)).unwrap();
        }
        directory
    }

    #[test]
    fn emptied_subdirectory_is_refused_until_it_is_deleted() {
        let directory = write_logs(&[("a.csv", 100), ("share/2026/b.csv", 100)]);
        let logs = [directory.path().into()];
        let mut inventory = compare_inventory(&logs, LogInventory::default()).0;
        fs::remove_dir_all(directory.path().join("share/2026")).unwrap();
        for _ in 0..2 {
            let error;
            (inventory, error) = compare_inventory(&logs, inventory);
            assert!(error.unwrap().to_string().ends_with("mount it again, or delete it"));
        }
        fs::remove_dir(directory.path().join("share")).unwrap();
        assert!(compare_inventory(&logs, inventory).1.is_none());
    }

    #[test]
    fn emptied_entry_is_refused_under_any_spelling_until_it_is_removed() {
        let directory = write_logs(&[("logs/a.csv", 1000), ("share/b.csv", 10)]);
        let join_paths = |names: &[&str]| Vec::from_iter(names.iter().map(|name| directory.path().join(name)));
        let inventory = compare_inventory(&join_paths(&["logs", "share"]), LogInventory::default()).0;
        fs::remove_file(directory.path().join("share/b.csv")).unwrap();
        let (inventory, error) = compare_inventory(&join_paths(&["logs", "logs/../share"]), inventory);
        assert!(error.unwrap().to_string().ends_with("remove it from `logs`"));
        assert!(compare_inventory(&join_paths(&["logs"]), inventory).1.is_none());
    }

    #[test]
    fn compressed_file_counts_with_its_rows() {
        let directory = write_logs(&[("logs/a.csv", 5000), ("inbox/b.csv", 4000)]);
        let logs = ["logs", "inbox"].map(|name| directory.path().join(name));
        let inventory = compare_inventory(&logs, LogInventory::default()).0;
        let (inbox_path, archive_path) = (logs[1].join("b.csv"), logs[0].join("share/b.zip"));
        fs::create_dir(logs[0].join("share")).unwrap();
        let mut archive = zip::ZipWriter::new(fs::File::create(&archive_path).unwrap());
        archive.start_file("b.csv", zip::write::SimpleFileOptions::default()).unwrap();
        std::io::copy(&mut fs::File::open(&inbox_path).unwrap(), &mut archive).unwrap();
        assert!(archive.finish().unwrap().metadata().unwrap().len() < 1000);
        fs::remove_file(inbox_path).unwrap();
        let (inventory, error) = compare_inventory(&logs, inventory);
        assert!(error.is_none());
        fs::remove_file(archive_path).unwrap();
        assert!(compare_inventory(&logs, inventory).1.is_some());
    }

    #[test]
    fn inbox_file_may_replace_its_earlier_export_but_hides_no_lost_share() {
        let directory = write_logs(&[("logs/month.csv", 50), ("inbox/month.csv", 100), ("share/month.csv", 40)]);
        let logs = ["logs", "inbox", "share"].map(|name| directory.path().join(name));
        let [inventory, same_inventory] = [(); 2].map(|()| compare_inventory(&logs, LogInventory::default()).0);
        fs::rename(logs[1].join("month.csv"), logs[0].join("month.csv")).unwrap();
        assert!(compare_inventory(&logs, same_inventory).1.is_none());
        fs::remove_file(logs[2].join("month.csv")).unwrap();
        assert!(compare_inventory(&logs, inventory).1.is_some());
    }

    #[test]
    fn moved_files_and_an_expired_month_are_accepted() {
        let directory = write_logs(&[("logs/01/a.csv", 100), ("logs/b.csv", 500), ("inbox/c.csv", 500)]);
        let logs = ["logs", "inbox"].map(|name| directory.path().join(name));
        let inventory = compare_inventory(&logs, LogInventory::default()).0;
        fs::rename(logs[1].join("c.csv"), logs[0].join("c.csv")).unwrap();
        let (inventory, error) = compare_inventory(&logs, inventory);
        assert!(error.is_none());
        fs::remove_file(logs[0].join("01/a.csv")).unwrap();
        assert!(compare_inventory(&logs, inventory).1.is_none());
    }
}
