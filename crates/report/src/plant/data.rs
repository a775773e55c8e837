//! The quality of the plant's log.

use maud::{Markup, html};
use pessimist_import::ImportReport;
use pessimist_task::Task;
use serde_json::{Value, json};

use super::find_unit;
use crate::format::{format_count, format_number, format_quantity, format_unit};
use crate::page::{render_cells, render_list, render_optional, render_table, render_time};

/// Lists the nonzero fields of a struct of counts.
fn render_counts(label: &str, counts: Value) -> Markup {
    let describe_count = |(cause, count): (&String, &Value)| {
        let count = count.as_u64().filter(|&count| count > 0)?;
        Some(format!("{} ({})", cause.replace('_', " "), format_count(count as usize)))
    };
    let causes: Vec<_> = counts.as_object().into_iter().flatten().filter_map(describe_count).collect();
    html! { @if !causes.is_empty() { .line { (label) ": " (render_list(causes)) } } }
}

pub fn render_data_quality(report: &ImportReport, task: &Task) -> Markup {
    let rows = report.columns.iter().map(|column| {
        let [min, mean, max] =
            [column.min, column.mean, column.max].map(|value| render_optional(value.map(format_number)));
        let [missing, invalid, out_of_range] = [column.missing_count, column.invalid_count, column.out_of_range_count]
            .map(|count| html! { span.warning[count > 0] { (format_count(count)) } });
        let unit = render_optional(find_unit(task, &column.name).map(format_unit));
        render_cells![column.name, unit, min, mean, max, missing, invalid, out_of_range]
    });
    html! {
        p {
            "The log gives " b {
                (format_quantity(report.transition_count, "usable step"))
            } " from " (format_quantity(report.row_count, "row"))
            @if let Some((first, last)) = report.first_timestamp.zip(report.last_timestamp) {
                @let [first, last] = [first, last].map(|time| time.as_millisecond().try_into().ok().map(render_time));
                ", between " (render_optional(first)) " and " (render_optional(last))
            } "."
        }
        (render_counts("Skipped rows", json!(report.skipped_rows)))
        (render_counts("Dropped steps", json!(report.dropped_transitions)))
        @if !report.absent_columns.is_empty() {
            .line { "Optional and absent: " (render_list(&report.absent_columns)) }
        }
        @for warning in &report.warnings { p.warning { "Warning: " (warning.message) } }
        details {
            summary { "All " (format_quantity(report.columns.len(), "column")) }
            (render_table(["Column", "Unit", "Lowest", "Mean", "Highest", "Missing", "Invalid", "Out of range"], rows))
        }
    }
}
