//! decisions.bin: the pages of the chain that the site has received, in their order of arrival.
//!
//! Each frame is a length of four bytes, a hash, and a `SignedRecords`. A record replaces the one with its number and
//! all later ones, so the file only grows. Everything from a damaged frame on is fetched again.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_files::{AppendFile, PRIVATE_MODE, reload_file, sync_directory};
use pessimist_ledger::{DecisionRecord, Generation, RecordMark, Statement, decode_value, encode_value};
use pessimist_protocol::wire::{OpaqueBytes, SignedRecords, SignedStatement, StatementBody};
use pessimist_site_store::DECISIONS_FILE;
use pessimist_types::Hash;

/// What the frames add up to.
#[derive(Default)]
pub struct StoredChain {
    record_hashes: Vec<Hash>,
    /// The generation of the last record.
    pub generation: Generation,
    /// The statement that covers exactly the stored records.
    pub latest: Option<(SignedStatement, Statement)>,
    /// The last statement with registry entries.
    pub registry: Option<(SignedStatement, Statement)>,
    /// The withdrawals and revocations of each generation whose records the site has yet to receive.
    pub restrictions: BTreeMap<Generation, SignedStatement>,
}

impl StoredChain {
    /// The agent may be running. A missing file gives an empty chain.
    pub fn read_directory(data_directory: &Path) -> anyhow::Result<Self> {
        Ok(replay_file(&data_directory.join(DECISIONS_FILE), |_, _| {})?.0)
    }

    pub fn count_records(&self) -> u64 {
        self.record_hashes.len() as u64
    }

    /// `count` is at most [`Self::count_records`].
    pub fn get_mark(&self, count: u64) -> RecordMark {
        RecordMark {
            count,
            hash: count.checked_sub(1).map_or_else(Hash::default, |index| self.record_hashes[index as usize]),
        }
    }

    pub fn has_records(&self, mark: RecordMark) -> bool {
        mark.count <= self.count_records() && self.get_mark(mark.count) == mark
    }

    /// Returns the page's statement, and the mark and generation of each of its records.
    fn verify_page(&self, page: &SignedRecords) -> anyhow::Result<(StatementBody, Vec<(RecordMark, Generation)>)> {
        let body = page.statement.decode_unverified()?;
        let StatementBody::Chain(statement) = &body else { return Ok((body, Vec::new())) };
        let (mut mark, mut marks) = (statement.records, Vec::new());
        for OpaqueBytes(bytes) in page.records.iter().rev() {
            let record: DecisionRecord = decode_value(bytes)?;
            ensure!(record.compute_mark(bytes) == mark, "decision record {} does not match its statement", mark.count);
            marks.push((std::mem::replace(&mut mark, record.parent), record.generation));
        }
        ensure!(self.has_records(mark), "the decision records do not continue the stored record {}", mark.count);
        marks.reverse();
        Ok((body, marks))
    }

    fn add_page(&mut self, signed: SignedStatement, body: StatementBody, marks: &[(RecordMark, Generation)]) {
        let generation = body.get_generation();
        let StatementBody::Chain(statement) = body else {
            self.restrictions.insert(generation, signed);
            return;
        };
        self.record_hashes.truncate(statement.records.count as usize - marks.len());
        self.record_hashes.extend(marks.iter().map(|(mark, _)| mark.hash));
        self.generation = marks.last().map_or(self.generation, |(_, generation)| *generation);
        self.restrictions.retain(|generation, _| *generation > self.generation);
        if statement.registry.is_some() {
            self.registry = Some((signed.clone(), statement.clone()));
        }
        self.latest = Some((signed, statement));
    }
}

/// Returns the page of the next frame with the frame's length, unless that is incomplete or damaged.
fn read_frame(reader: &mut impl Read) -> io::Result<Option<(SignedRecords, u64)>> {
    let mut read_bytes = |count: u64| {
        let mut bytes = Vec::new();
        reader.take(count).read_to_end(&mut bytes).map(|_| bytes)
    };
    let Ok(length) = read_bytes(4)?.try_into().map(u32::from_le_bytes) else { return Ok(None) };
    let (hash, body) = (read_bytes(size_of::<Hash>() as u64)?, read_bytes(length.into())?);
    let page = decode_value(&body).ok().filter(|_| Hash::digest_bytes(&body).0 == *hash);
    Ok(page.map(|page| (page, (4 + hash.len() + body.len()) as u64)))
}

/// Passes each record with its number to `visit`. Returns the chain, and the length of the intact frames.
fn replay_file(path: &Path, mut visit: impl FnMut(u64, OpaqueBytes)) -> anyhow::Result<(StoredChain, u64)> {
    let (mut chain, mut length) = (StoredChain::default(), 0);
    let mut reader = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok((chain, length)),
        result => BufReader::new(result.with_context(|| format!("cannot read {}", path.display()))?),
    };
    while let Some((page, frame_length)) = read_frame(&mut reader)?
        && let Ok((statement, marks)) = chain.verify_page(&page)
    {
        marks.iter().zip(page.records).for_each(|((mark, _), bytes)| visit(mark.count, bytes));
        chain.add_page(page.statement, statement, &marks);
        length += frame_length;
    }
    Ok((chain, length))
}

pub struct DecisionLog {
    path: PathBuf,
    pub chain: StoredChain,
    length: u64,
    /// Opened by the first append, so that a full or read-only disk does not keep the agent from starting.
    file: Option<AppendFile>,
}

impl DecisionLog {
    pub fn open_directory(data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(DECISIONS_FILE);
        if let Ok(file) = File::open(&path) {
            reload_file(&file).unwrap_or_else(|error| tracing::warn!(%error, "cannot reload {}", path.display()));
        }
        let (chain, length) = replay_file(&path, |_, _| {})?;
        Ok(Self { path, chain, length, file: None })
    }

    pub fn append_page(&mut self, page: SignedRecords) -> anyhow::Result<()> {
        let (statement, marks) = self.chain.verify_page(&page)?;
        let body = encode_value(&page);
        let frame = [&u32::try_from(body.len())?.to_le_bytes()[..], &Hash::digest_bytes(&body).0, &body].concat();
        self.append_frame(&frame).with_context(|| format!("cannot append to {}", self.path.display()))?;
        self.chain.add_page(page.statement, statement, &marks);
        Ok(())
    }

    fn append_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => {
                let file = File::options()
                    .read(true)
                    .write(true)
                    .create(true)
                    .truncate(false)
                    .mode(PRIVATE_MODE)
                    .open(&self.path)?;
                sync_directory(self.path.parent().expect("path is in the data directory"))?;
                absent.insert(AppendFile::new(file, self.length))
            }
        };
        file.append_durably(frame)
    }

    /// Reads the last `count` records from the file, which becomes the chain if another program has changed it.
    pub fn read_last_records(&mut self, count: u64) -> anyhow::Result<Vec<OpaqueBytes>> {
        let (skipped_count, mut records) = (self.chain.count_records().saturating_sub(count), Vec::new());
        (self.chain, self.length) = replay_file(&self.path, |number, bytes| {
            records.truncate((number - 1).saturating_sub(skipped_count) as usize);
            records.extend((number > skipped_count).then_some(bytes));
        })?;
        self.file = None;
        records.truncate(self.chain.count_records().saturating_sub(skipped_count) as usize);
        Ok(records)
    }
}
