//! The plant's measured and estimated savings.

use anyhow::Result;
use maud::{Markup, html};
use pessimist_advice::{Interval, MeasuredSavings, TrialState};
use pessimist_protocol::wire::GainInterval;
use pessimist_site::{POLICY_FILE, PolicyStatus, SiteConfig};
use pessimist_task::{Segment, Task};

use super::Plant;
use crate::chart::{Chart, SECONDS_PER_DAY, Scale, Shape, render_chart};
use crate::format::{describe_gain, format_number, format_quantity, get_reward_unit};
use crate::page::{Severity, render_answer};

/// Each point repeats the estimator's fit.
const MAX_POINT_COUNT: usize = 8;

pub struct Measurement {
    /// In days since the Unix epoch.
    day: f64,
    savings: MeasuredSavings,
}

/// Returns the saving up to each of a few times. The last is what `pessimist savings` gives.
pub fn measure_history(Plant { config, task, log, .. }: &Plant) -> Result<Vec<Measurement>> {
    let Some(state) = TrialState::load_file(&config.get_released_directory().join(POLICY_FILE))? else {
        return Ok(Vec::new());
    };
    let step_microseconds = (1e6 * task.step_seconds) as i64;
    let get_end_time =
        |segment: &Segment| segment.start_microseconds + segment.get_rows().len() as i64 * step_microseconds;
    let log_end_time = log.segments.iter().map(get_end_time).max().unwrap_or(0);
    let mut times: Vec<i64> = state.list_block_end_times().into_iter().map(|time| time.min(log_end_time)).collect();
    times.dedup();
    let stride = times.len().div_ceil(MAX_POINT_COUNT).max(1);
    let times: Vec<i64> = times.into_iter().rev().step_by(stride).collect();
    let create_measurement = |(&time, savings): (&i64, Option<_>)| {
        Some(Measurement { day: time as f64 / 1e6 / SECONDS_PER_DAY, savings: savings? })
    };
    // The latest point also uses the rows after the trial's last block.
    let end_times: Vec<i64> = std::iter::once(i64::MAX).chain(times.iter().copied().skip(1)).collect();
    let results = MeasuredSavings::measure_until(log, &state, &end_times);
    let mut history: Vec<_> = times.iter().zip(results).map_while(create_measurement).collect();
    history.reverse();
    Ok(history)
}

pub fn describe_loss(history: &[Measurement]) -> Option<String> {
    let message = "the trial measures a loss; check the meters, or run `pessimist policy withdraw`";
    (history.last()?.savings.percent.upper < 0.0).then(|| message.into())
}

pub fn render_measured_answer(history: &[Measurement], config: &SiteConfig, has_log: bool, unit: &str) -> Markup {
    let question = "What has it saved?";
    let Some(Measurement { savings, .. }) = history.last() else {
        let cause = match (&config.trial, has_log) {
            (None, _) => "Only a trial measures the saving. Add [trial] to site.toml to consent to one.",
            (Some(_), true) => "The log holds too few of the trial's blocks so far.",
            (Some(_), false) => "The measurement needs a usable log.",
        };
        return render_answer("measured", question, Severity::Neutral, "Nothing is measured", html! { p { (cause) } });
    };
    let (Interval { mean, lower, upper }, total) = (savings.percent, savings.total);
    let percent = GainInterval { mean, lower, upper };
    let details = html! {
        p {
            (describe_bounds(percent)) " In total, that is " (format_number(total.mean)) " " (unit)
            " (" (format_number(total.lower)) " to " (format_number(total.upper)) ")."
        }
        p {
            (format!(
                "The policy had {:.0}% of a randomised trial of {:.0} days", 100.0 * savings.policy_share,
                savings.trial_days
            ))
            ", and returned control early " (format_quantity(savings.fallback_count, "time")) "."
        }
    };
    render_answer("measured", question, Severity::from_gain(percent), describe_gain(percent, "measured"), details)
}

pub fn render_estimated_answer(status: &PolicyStatus, task: Option<&Task>) -> Markup {
    let question = "What is the policy expected to save?";
    let record = status.installed.as_ref().filter(|_| status.has_policy);
    let Some((percent, gain)) = record.and_then(|record| record.estimated_gain_percent.zip(record.estimated_gain))
    else {
        return render_answer("estimated", question, Severity::Neutral, "There is no estimate", html! {});
    };
    let details = html! {
        p {
            (describe_bounds(percent))
            @if let Some(step_count) = task.map(|task| SECONDS_PER_DAY / task.step_seconds) {
                " On an average day, that is " (format_number(gain.mean * step_count)) " " (get_reward_unit(task)) "."
            }
        }
        p { "This comes from a model of the plant, not from a measurement." }
    };
    render_answer("estimated", question, Severity::Neutral, describe_gain(percent, "estimated"), details)
}

fn describe_bounds(GainInterval { lower, upper, .. }: GainInterval) -> String {
    format!("With 90% confidence, it is {lower:.1}% to {upper:.1}% of the task's cost under today's controller.")
}

pub fn render_history(history: &[Measurement], unit: &str) -> Markup {
    let total_label = format!("Total saving ({unit})");
    let render_intervals = |y_label, get_interval: fn(&MeasuredSavings) -> Interval| {
        let intervals = history.iter().map(|point| (point.day, get_interval(&point.savings)));
        let means: Vec<_> = intervals.clone().map(|(day, interval)| [day, interval.mean]).collect();
        let layers = vec![
            ("Measured", "policy", Shape::Line(means.clone())),
            ("", "policy", Shape::Points(means)),
            (
                "90% interval",
                "policy",
                Shape::Band(intervals.map(|(day, interval)| [day, interval.lower, interval.upper]).collect()),
            ),
            ("Own controller", "neutral", Shape::Level(0.0)),
        ];
        render_chart(Chart { x_label: "Date", x_scale: Scale::Date, y_label, layers })
    };
    html! {
        .columns {
            (render_intervals(&total_label, |savings| savings.total))
            (render_intervals("Saving (%)", |savings| savings.percent))
        }
        p.note { "Each point covers the trial from its start, and includes the cost of its deliberate variation." }
    }
}
