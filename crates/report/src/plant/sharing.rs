//! What the plant sent to the alliance, from the agent's own records.

use std::collections::BTreeMap;

use anyhow::Result;
use maud::{Markup, html};
use pessimist_protocol::pki::Credentials;
use pessimist_site_store::{
    HealthRecord, HistoryHeader, Record, SENT_HEALTH_FILE, SENT_UPLOAD_FILE, SiteConfig, UploadRecord,
    list_shared_columns, read_history, read_record,
};
use pessimist_types::{SiteHealth, UploadStatus};

use crate::diagnosis::describe_violation_rise;
use crate::format::{
    format_amount_interval, format_count, format_number, format_percent_interval, format_quantity, format_rate,
    format_variant_words,
};
use crate::page::{render_cells, render_optional, render_table, render_time};

pub fn render_sharing(config: &SiteConfig, credentials: &Credentials) -> Result<Markup> {
    let directory = &config.data_directory;
    let layout: Option<UploadRecord> = read_record(&directory.join(SENT_UPLOAD_FILE))?;
    let health: Option<HealthRecord> = read_record(&directory.join(SENT_HEALTH_FILE))?;
    let columns = list_shared_columns(config);
    // An upload is recorded with its receipt, and again with its outcome.
    let mut uploads = BTreeMap::new();
    let header = HistoryHeader::new(credentials.compute_cluster_id(), credentials.get_identity().name);
    read_history(directory, &header, |record| {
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
            " An upload holds fitted models and summary statistics, and no row of the log. Its only amounts of money "
            "are the summaries, such as the mean, of a price that the task observes. The "
            "alliance's operators can read it, and it is not anonymous."
        }
        p {
            "Heartbeats report the agent's state, the adoption and its reason, the rates of violations, and the "
            "savings "
            @if config.share_costs {
                "in percent and as amounts, and the alliance keeps the monthly totals of the cost and the task's metrics, since " code { "share_costs" } " is set."
            } @else { "in percent only." }
        }
        @if !columns.is_empty() {
            details {
                summary {
                    "The " (format_quantity(columns.len(), "column")) " that a task may read"
                } (columns.join(", "))
            }
        }
        @if let Some(layout) = layout {
            details #upload { summary { "What the upload of round " (layout.round) " reveals" } (render_upload(&layout)) }
        }
        @if let Some(HealthRecord { recorded_at_ms, health }) = health {
            details #heartbeat {
                summary {
                    "The last heartbeat, "
                    @if let Some(time_ms) = recorded_at_ms { "as of " (render_time(time_ms)) } @else { "of unknown date" }
                }
                (render_heartbeat(&health))
                p.note { "What changed at the plant since then is sent when the agent runs." }
            }
        }
    })
}

fn describe_tensor(name: &str) -> &'static str {
    match name {
        "critic" | "behavior_critic" | "critic_scale" => "How each setpoint changes the cost, relative to its spread",
        "behavior" | "policy" => "How the operators choose the setpoints, such as the heating curve",
        "logged_states" | "visited_states" => "Typical operating conditions, each a mean over many rows",
        "observation_moments" | "action_moments" | "coverage" => {
            "Each column's mean, spread and range, and so the plant's size and constants"
        }
        "statistics" => "Absent sensors, responses to the setpoints, and changes of the meters",
        "evaluator" => "The usual setpoints in each operating condition, and their ranges and relative effects",
        "origin" | "origin_inputs" | "origin_limits" => {
            "The setpoints at which a constraint would be violated, and the operators' curves, in each condition"
        }
        "constraint_effects" => "How each setpoint moves each constraint",
        _ => "A part that this version does not know",
    }
}

fn render_upload(layout: &UploadRecord) -> Markup {
    let mut parts: BTreeMap<_, (usize, Vec<_>)> = BTreeMap::new();
    for (name, shape) in &layout.tensor_shapes {
        let name = name.split_once('.').map_or(name.as_str(), |(group, _)| group);
        let (value_count, names) = parts.entry(describe_tensor(name)).or_default();
        *value_count += shape.iter().product::<usize>();
        names.push(name);
        names.dedup();
    }
    let rows = parts.into_iter().map(|(description, (value_count, names))| {
        render_cells![description, format_count(value_count), html! { code { (names.join(", ")) } }]
    });
    html! {
        (render_table(["What it shows", "Numbers", "Names in the file"], rows))
        p.note { "It also names the plant, the round, the task and the version that it was trained from." }
    }
}

fn render_heartbeat(health: &SiteHealth) -> Markup {
    let savings = health.measured_savings.as_ref();
    let settings = [
        (health.has_trial, "trial"),
        (health.is_held, "holds releases"),
        (health.is_withdrawn, "withdrawn at the plant"),
        (health.shares_costs, "shares costs"),
    ];
    let settings = settings.into_iter().filter(|(is_set, _)| *is_set).map(|(_, name)| name.to_owned());
    let rises = health.violation_rises.iter().map(|rise| describe_violation_rise(rise).replace('`', ""));
    let problems =
        health.problem.iter().chain(&health.live_problem).chain(&health.source_problem).cloned().chain(rises);
    let join_texts = |left: String, right: String| format!("{left}; {right}");
    let rows = [
        ("Software", Some(health.agent_version.clone())),
        ("Settings", settings.reduce(join_texts)),
        ("Usable steps", health.transition_count.map(|count| format_count(count as usize))),
        ("Age of the newest row", health.log_age_days.map(|days| format_quantity(days as usize, "day"))),
        ("Problems", problems.reduce(join_texts)),
        ("Installed release", health.release.map(|release| release.to_string())),
        ("Its adoption", health.adoption.map(format_variant_words)),
        ("Why not adopted", health.decline_reason.clone()),
        ("Estimated saving", health.estimated_gain_percent.map(format_percent_interval)),
        ("Estimated amount per step", health.estimated_gain.map(format_amount_interval)),
        ("Days of trial", savings.map(|savings| format!("{:.0}", savings.trial_days))),
        ("Measured saving", savings.map(|savings| format_percent_interval(savings.percent))),
        ("Measured amount", savings.and_then(|savings| savings.total).map(format_amount_interval)),
        ("Baseline cost", savings.and_then(|savings| savings.baseline_cost).map(format_number)),
        (
            "Violations, own controller → policy",
            savings.and_then(|savings| Some(savings.violation_percent?.map(format_rate).join(" → "))),
        ),
    ];
    render_table(["Field", "Value"], rows.map(|(name, value)| render_cells![name, render_optional(value)]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tensors_of_a_task_with_constraints_are_described() {
        for name in ["origin", "origin_inputs", "origin_limits", "constraint_effects"] {
            assert_ne!(describe_tensor(name), describe_tensor(""), "{name}");
        }
    }
}
