//! Writes `ledger.json`, one page of records at a time.

use std::io::{self, Write};

use pessimist_types::{Hash, Receipt, RejectionReason, Release, Upload, UploadStatus};
use serde::Serialize;

use crate::tables::RELEASES;
use crate::{
    Change, HistoryQueries, MergedUpload, Queries, ReadStore, Round, RoundStatus, StoreResult, Version, VersionKind,
};

const PAGE_SIZE: usize = 1024;

/// Writes the whole history as a JSON object with the lists `versions`, `rounds`, `uploads`, `releases` and `changes`.
///
/// Only closed rounds appear. An upload can have the status `pending` only while a run is active.
pub fn export_ledger(store: &(impl ReadStore + ?Sized), writer: impl Write) -> io::Result<()> {
    let mut writer = io::BufWriter::new(writer);
    writer.write_all(b"{\"format_version\":1")?;
    write_list(
        &mut writer,
        "versions",
        |last: Option<&Version>| store.list_versions(last.map_or(0, |last| last.manifest.version + 1), PAGE_SIZE),
        |Version { hash, manifest }| {
            Ok(Some(ExportedVersion {
                version: manifest.version,
                kind: manifest.kind,
                run: manifest.run,
                round: manifest.round,
                hash: *hash,
                parent_hash: manifest.parent_hash,
                model_hash: manifest.model_hash,
                check_id: manifest.check_id.clone(),
                score: manifest.score,
                parent_score: manifest.parent_score,
                best_score: manifest.best_score,
                uploads: store.get_upload_list(manifest.version)?.unwrap_or_default(),
            }))
        },
    )?;
    write_list(
        &mut writer,
        "rounds",
        |last: Option<&Round>| store.list_complete_rounds(last.map_or(0, |last| last.round + 1), PAGE_SIZE),
        |round| Ok(round.closed_at_ms.map(|_| ExportedRound { outcome: round.status, round: round.clone() })),
    )?;
    write_list(
        &mut writer,
        "uploads",
        |last: Option<&Upload>| {
            store.list_uploads(last.map(|last| (last.receipt.round, last.receipt.site.clone())), PAGE_SIZE)
        },
        |upload| {
            let Upload { receipt, status, version, reason, detail, .. } = upload.clone();
            Ok(Some(ExportedUpload { receipt, status, version, reason, detail }))
        },
    )?;
    write_list(
        &mut writer,
        "releases",
        |last: Option<&Release>| RELEASES.list_after(store, last.map(|last| &last.release), PAGE_SIZE),
        |release| Ok(Some(*release)),
    )?;
    write_list(
        &mut writer,
        "changes",
        |last: Option<&Change>| store.list_changes_after(last.map(|last| last.change), PAGE_SIZE),
        |change| Ok(Some(change.clone())),
    )?;
    writer.write_all(b"}\n")?;
    writer.flush()
}

/// Writes one member of the object. `load_page` gets the last record of the previous page.
fn write_list<Record, Exported: Serialize>(
    writer: &mut impl Write,
    name: &str,
    load_page: impl Fn(Option<&Record>) -> StoreResult<Vec<Record>>,
    convert_record: impl Fn(&Record) -> StoreResult<Option<Exported>>,
) -> io::Result<()> {
    write!(writer, ",\n\"{name}\":[")?;
    let mut separator = "\n";
    let mut page = load_page(None).map_err(io::Error::other)?;
    while !page.is_empty() {
        for record in &page {
            if let Some(exported) = convert_record(record).map_err(io::Error::other)? {
                writer.write_all(std::mem::replace(&mut separator, ",\n").as_bytes())?;
                serde_json::to_writer(&mut *writer, &exported)?;
            }
        }
        page = load_page(page.last()).map_err(io::Error::other)?;
    }
    writer.write_all(b"\n]")
}

#[derive(Serialize)]
struct ExportedVersion {
    version: u64,
    kind: VersionKind,
    run: u64,
    round: Option<u64>,
    hash: Hash,
    parent_hash: Option<Hash>,
    model_hash: Hash,
    check_id: String,
    score: f64,
    parent_score: Option<f64>,
    best_score: Option<f64>,
    uploads: Vec<MergedUpload>,
}

#[derive(Serialize)]
struct ExportedRound {
    #[serde(flatten)]
    round: Round,
    outcome: RoundStatus,
}

#[derive(Serialize)]
struct ExportedUpload {
    #[serde(flatten)]
    receipt: Receipt,
    status: UploadStatus,
    version: Option<u64>,
    reason: Option<RejectionReason>,
    detail: Option<String>,
}
