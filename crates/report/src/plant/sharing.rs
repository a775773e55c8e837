//! What the plant sent to the alliance, from the agent's own records.

use std::collections::BTreeMap;

use anyhow::Result;
use maud::{Markup, html};
use pessimist_ledger::UploadStatus;
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::wire::SiteHealth;
use pessimist_site::records::{
    SENT_HEALTH_FILE, SENT_UPLOAD_FILE, SHARED_COLUMNS_FILE, SharedColumns, UploadRecord, read_record,
};
use pessimist_site::state::Record;
use pessimist_site::{SiteConfig, read_history};

use crate::format::{format_count, format_number, format_quantity};
use crate::page::{render_cells, render_table, render_time};

pub fn render_sharing(config: &SiteConfig, credentials: &Credentials) -> Result<Markup> {
    let directory = &config.data_directory;
    let layout: Option<UploadRecord> = read_record(&directory.join(SENT_UPLOAD_FILE))?;
    let health: Option<SiteHealth> = read_record(&directory.join(SENT_HEALTH_FILE))?;
    let first_columns: Option<SharedColumns> = read_record(&directory.join(SHARED_COLUMNS_FILE))?;
    let columns = config.shared_columns.clone().or(first_columns.map(|record| record.columns));
    // An upload is recorded with its receipt, and again with its outcome.
    let mut uploads = BTreeMap::new();
    read_history(directory, credentials, |record| {
        if let Record::Upload(upload) = record {
            uploads.insert(upload.receipt.hash, upload);
        }
        Ok(())
    })?;
    let merged_count = uploads.values().filter(|upload| upload.status == UploadStatus::Merged).count();
    let total_bytes: u64 = uploads.values().map(|upload| upload.receipt.size_bytes).sum();
    Ok(html! {
        p {
            b {
                (format_quantity(uploads.len(), "upload"))
            } " of " (format_number(total_bytes as f64 / 1e6)) " MB in all, with "
            (format_count(merged_count)) " merged."
            @if let Some(time_ms) = uploads.values().map(|upload| upload.receipt.received_at_ms).max() {
                " The last was on " (render_time(time_ms)) "."
            }
            " An upload holds network weights and summary statistics, and no row of the log."
        }
        p {
            "Heartbeats report the agent's state, the adoption and the savings "
            @if config.share_costs {
                "in percent and as amounts, since " code { "share_costs" } " is set."
            } @else { "in percent only." }
        }
        @if let Some(columns) = columns {
            details {
                summary {
                    "The " (format_quantity(columns.len(), "column")) " that a task may read"
                } (columns.join(", "))
            }
        }
        @if let Some(layout) = layout {
            details {
                summary { "The contents of the upload of round " (layout.round) }
                (render_table(
                    ["Tensor", "Shape"],
                    layout.tensor_shapes.iter().map(|(name, shape)| render_cells![name, format!("{shape:?}")])
                ))
                pre { (serde_json::to_string_pretty(&layout.metadata)?) }
            }
        }
        @if let Some(health) = health {
            details { summary { "The last heartbeat" } pre { (serde_json::to_string_pretty(&health)?) } }
        }
    })
}
