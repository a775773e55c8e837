//! history.jsonl: the site's own append-only record of manifests, receipts, outcomes and releases.

use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Context, bail, ensure};
use pessimist_files::{AppendFile, PRIVATE_MODE, copy_atomically, reload_file, sync_directory};
use pessimist_types::{Hash, Release, Upload, UploadStatus};
use serde::{Deserialize, Serialize};

use crate::clock::read_unix_time_ms;

pub const HISTORY_FILE: &str = "history.jsonl";
const FORMAT_VERSION: u32 = 1;

/// The history's first line, which names its owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryHeader {
    format_version: u32,
    cluster: String,
    site: String,
}

impl HistoryHeader {
    pub fn new(cluster_id: String, site_name: String) -> Self {
        Self { format_version: FORMAT_VERSION, cluster: cluster_id, site: site_name }
    }

    /// Returns `None` if `data_directory` has no readable history.
    pub(crate) fn read_directory(data_directory: &Path) -> Option<Self> {
        let file = File::open(data_directory.join(HISTORY_FILE)).ok()?;
        serde_json::from_str(&BufReader::new(file).lines().next()?.ok()?).ok()
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        Hash::digest_bytes(format!("{}/{}", self.cluster, self.site).as_bytes())
    }
}

/// An entry of the site's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// The exact text of a verified manifest. It must be durable before the version is used (P4).
    Manifest(String),
    /// A receipt, and again with its outcome.
    Upload(Upload),
    /// The cluster no longer knows this round's acknowledged upload, as after a restore.
    UploadLost { round: u64 },
    /// The model of this release is stored.
    Release { release: Release, epoch: u64 },
}

/// Passes each record to `visit`, oldest first, and returns the length of the intact part of the file.
///
/// A last line without a line feed is the remainder of an interrupted append, and is ignored. The agent may be running.
/// Zeros after the last fsync, which a power loss can leave, also end the intact part. Other damage is an error.
pub fn read_history(
    data_directory: &Path,
    header: &HistoryHeader,
    mut visit: impl FnMut(Record) -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    let path = data_directory.join(HISTORY_FILE);
    let mut reader = BufReader::new(File::open(&path).with_context(|| format!("cannot read {}", path.display()))?);
    let (mut line, mut length) = (Vec::new(), 0);
    for line_number in 1.. {
        line.clear();
        reader.read_until(b'\n', &mut line)?;
        if !line.ends_with(b"\n") {
            break;
        }
        let describe_damage =
            || format!("line {line_number} of {} is damaged; move the file away to start anew", path.display());
        // JSON text never holds a zero byte. The fsync of a later manifest had made this line durable.
        if line.contains(&0) {
            ensure!(!contains_manifest(&mut reader)?, describe_damage());
            tracing::warn!("{} holds zeros in line {line_number}, and is read only up to it", path.display());
            break;
        }
        if line_number == 1 {
            let actual: HistoryHeader = serde_json::from_slice(&line).with_context(describe_damage)?;
            ensure!(
                actual == *header,
                "{} belongs to {actual:?}, but the credentials to {header:?}; use another data_directory",
                path.display()
            );
        } else {
            visit(serde_json::from_slice(&line).with_context(describe_damage)?)?;
        }
        length += line.len() as u64;
    }
    Ok(length)
}

fn contains_manifest(reader: impl BufRead) -> io::Result<bool> {
    for line in reader.split(b'\n') {
        if matches!(serde_json::from_slice(&line?), Ok(Record::Manifest(_))) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Copies the bytes of `path` from `offset` to a file beside it, since a damaged disk can look like a power loss.
fn save_remainder(path: &Path, offset: u64) -> io::Result<()> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(offset))?;
    let remainder_path = path.with_extension(format!("incomplete-{}", read_unix_time_ms()));
    if let Err(error) = copy_atomically(&remainder_path, &file, PRIVATE_MODE) {
        // A partial line holds no record, and must not keep the agent from applying a withdrawal on a full disk.
        file.seek(SeekFrom::Start(offset))?;
        let mut line = Vec::new();
        BufReader::new(file).read_until(b'\n', &mut line)?;
        return if line.ends_with(b"\n") { Err(error) } else { Ok(()) };
    }
    tracing::warn!("moved the incomplete end of {} to {}", path.display(), remainder_path.display());
    Ok(())
}

pub struct HistoryWriter {
    file: Arc<Mutex<AppendFile>>,
    length: Arc<AtomicU64>,
}

impl HistoryWriter {
    /// Locks the data directory for this process, and replays the history.
    pub fn open_file(
        data_directory: &Path,
        header: &HistoryHeader,
        visit: impl FnMut(Record) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let path = data_directory.join(HISTORY_FILE);
        let file = OpenOptions::new().create(true).read(true).append(true).open(&path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        if let Err(error) = file.try_lock() {
            bail!("cannot lock {} ({error}); another agent uses this data_directory", path.display());
        }
        reload_file(&file)?;
        let length = read_history(data_directory, header, visit)?;
        if file.metadata()?.len() > length {
            save_remainder(&path, length)?;
            file.set_len(length)?;
        }
        let mut file = AppendFile::new(file, length);
        if length == 0 {
            file.append_bytes(&encode_lines(&[header])?).context("cannot append to the history")?;
            sync_directory(data_directory)?;
        }
        Ok(Self { length: Arc::new(file.get_length().into()), file: Arc::new(file.into()) })
    }

    /// The file is shorter than this only if another program has overwritten it.
    pub fn share_length(&self) -> Arc<AtomicU64> {
        self.length.clone()
    }

    /// The cluster repeats the last receipt, and the next manifest makes it durable. No manifest need follow a rejection.
    pub async fn append_records(&mut self, records: &[Record]) -> anyhow::Result<()> {
        let (file, length, lines) = (self.file.clone(), self.length.clone(), encode_lines(records)?);
        let needs_sync = records.iter().any(|record| {
            matches!(record, Record::Manifest(_) | Record::Upload(Upload { status: UploadStatus::Rejected, .. }))
        });
        let append_lines = move || {
            let mut file = file.lock().expect("no holder panics");
            length.store(file.get_durable_length(), Ordering::SeqCst);
            if needs_sync { file.append_durably(&lines) } else { file.append_bytes(&lines) }?;
            length.store(file.get_length(), Ordering::SeqCst);
            io::Result::Ok(())
        };
        let result = if needs_sync { tokio::task::spawn_blocking(append_lines).await? } else { append_lines() };
        result.context("cannot append to the history")
    }
}

fn encode_lines(values: &[impl Serialize]) -> serde_json::Result<Vec<u8>> {
    let mut lines = Vec::new();
    for value in values {
        serde_json::to_writer(&mut lines, value)?;
        lines.push(b'\n');
    }
    Ok(lines)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_header(cluster_id: &str) -> HistoryHeader {
        HistoryHeader::new(cluster_id.into(), "north".into())
    }

    #[tokio::test]
    async fn interrupted_append_is_discarded() {
        let directory = tempfile::tempdir().unwrap();
        let header = create_header("first");
        let mut expected = Vec::new();
        for (round, remainder) in [&b"{\"upload_lo"[..], b"\0\0\0und\":9}}\n", b""].into_iter().enumerate() {
            let mut records = Vec::new();
            let collect_record = |record| {
                records.push(record);
                Ok(())
            };
            let mut writer = HistoryWriter::open_file(directory.path(), &header, collect_record).unwrap();
            assert_eq!(records, expected);
            expected.push(Record::UploadLost { round: round as u64 });
            writer.append_records(&expected[round..]).await.unwrap();
            let mut file = OpenOptions::new().append(true).open(directory.path().join(HISTORY_FILE)).unwrap();
            io::Write::write_all(&mut file, remainder).unwrap();
        }
    }

    #[tokio::test]
    async fn zeroed_bytes_never_erase_later_records() {
        let directory = tempfile::tempdir().unwrap();
        let (header, path) = (create_header("first"), directory.path().join(HISTORY_FILE));
        let open_history = || HistoryWriter::open_file(directory.path(), &header, |_| Ok(()));
        let lost = |round| Record::UploadLost { round };
        let records = [lost(1), Record::Manifest("text".into()), lost(2), lost(3)];
        open_history().unwrap().append_records(&records).await.unwrap();
        let text = std::fs::read_to_string(&path).unwrap();
        let write_zeros = |line_index: usize| {
            let offset = text.split_inclusive('\n').take(line_index).map(str::len).sum::<usize>();
            let mut contents = text.clone().into_bytes();
            contents[offset + 2..offset + 6].fill(0);
            std::fs::write(&path, &contents).unwrap();
            (offset, contents)
        };
        for line_index in [0, 1] {
            let (_, contents) = write_zeros(line_index);
            let error = open_history().err().expect("the damage is reported").to_string();
            assert!(error.starts_with(&format!("line {} of", line_index + 1)), "{error}");
            assert_eq!(std::fs::read(&path).unwrap(), contents);
        }

        let (offset, contents) = write_zeros(3);
        open_history().unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), contents[..offset]);
        let mut paths = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
        let remainder_path = paths.find(|path| path.to_str().unwrap().contains("history.incomplete-")).unwrap();
        assert_eq!(std::fs::read(remainder_path).unwrap(), contents[offset..]);
    }

    #[tokio::test]
    async fn receipt_is_durable_once_its_upload_is_rejected() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = HistoryWriter::open_file(directory.path(), &create_header("first"), |_| Ok(())).unwrap();
        for (status, expected) in [("pending", false), ("rejected", true)] {
            let receipt = serde_json::json!({"site": "north", "round": 1, "hash": Hash::default(), "base_version": 0,
                "size_bytes": 1, "received_at_ms": 0, "target_round": 1});
            let upload = serde_json::from_value(serde_json::json!({"receipt": receipt, "status": status})).unwrap();
            writer.append_records(&[Record::Upload(upload)]).await.unwrap();
            let file = writer.file.lock().unwrap();
            assert_eq!(file.get_durable_length() == file.get_length(), expected, "{status}");
        }
    }

    #[test]
    fn only_complete_lines_require_a_copy_of_the_remainder() {
        let directory = tempfile::tempdir().unwrap();
        // The copy's name exceeds NAME_MAX, so it cannot be written.
        let path = directory.path().join("h".repeat(250));
        for (text, expected) in [("{}\n{\"recei", true), ("{}\n\0\0\n{}\n", false)] {
            std::fs::write(&path, text).unwrap();
            assert_eq!(save_remainder(&path, 3).is_ok(), expected, "{text:?}");
        }
    }

    #[test]
    fn second_agent_and_other_cluster_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let open_history = |header| HistoryWriter::open_file(directory.path(), header, |_| Ok(()));
        let [header, other_header] = ["first", "second"].map(create_header);
        let writer = open_history(&header).unwrap();
        assert!(open_history(&header).err().unwrap().to_string().contains("another agent"));
        drop(writer);
        assert!(open_history(&other_header).err().unwrap().to_string().contains("use another data_directory"));
    }
}
