//! The page frame and the elements that all pages share.

use std::time::Duration;

use maud::{DOCTYPE, Markup, PreEscaped, Render, html};
use pessimist_supervisor::is_violation_rise;
use pessimist_types::GainInterval;

use crate::format::{ABSENT, format_utc_time};

/// Converts each value to a table cell.
macro_rules! render_cells {
    ($($value:expr),* $(,)?) => { [$(maud::html! { ($value) }),*] };
}
pub(crate) use render_cells;

/// Renders as a CSS class.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Severity {
    Neutral,
    Success,
    Warning,
    Error,
}

impl Severity {
    /// Only an interval that excludes 0 is coloured, and a saving with more violations is no success.
    /// `violations` are the percentages under the plant's own controller and under the policy.
    pub fn from_gain(gain: GainInterval, violations: Option<[f64; 2]>) -> Self {
        match (gain.lower > 0.0, gain.upper < 0.0) {
            (_, true) => Self::Error,
            _ if violations.is_some_and(|[baseline, policy]| is_violation_rise(baseline, policy)) => Self::Warning,
            (true, _) => Self::Success,
            _ => Self::Neutral,
        }
    }

    pub fn render_text(self, text: impl Render) -> Markup {
        html! { span class=(self) { (text) } }
    }
}

impl Render for Severity {
    fn render_to(&self, buffer: &mut String) {
        buffer.push_str(&format!("{self:?}").to_lowercase());
    }
}

/// Returns a complete document. With a `refresh_interval`, the browser keeps its content current.
pub fn render_page(title: &str, header: Markup, refresh_interval: Option<Duration>, content: Markup) -> String {
    render_with_header(title, html! { h1 { (title) } (header) }, refresh_interval, content)
}

/// [`render_page`] for a `header` that has the page's heading.
pub fn render_with_header(title: &str, header: Markup, refresh_interval: Option<Duration>, content: Markup) -> String {
    let nonce = format!("{:032x}", rand::random::<u128>());
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content={
                    "default-src 'none'; style-src 'unsafe-inline'; img-src data:; connect-src 'self'; "
                    "script-src 'nonce-" (nonce) "'"
                };
                link rel="icon" href="data:,";
                title { (title) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body data-refresh-ms=[refresh_interval.map(|interval| interval.as_millis())] {
                p #stale .banner role="alert" hidden { "This page is out of date: its refresh has no reply yet." }
                header {
                    (header)
                    @if refresh_interval.is_some() {
                        label.note { input #pause type="checkbox" autocomplete="off"; " Pause updates" }
                    }
                }
                main { (content) }
                script nonce=(nonce) { (PreEscaped(include_str!("page.js"))) }
            }
        }
    };
    document.into_string()
}

/// Returns one of the answers with which a page opens.
pub fn render_answer(id: &str, question: &str, severity: Severity, answer: impl Render, details: Markup) -> Markup {
    html! {
        section.answer #(id) data-severity=(severity) { h2 { (question) } b class=(severity) { (answer) } (details) }
    }
}

pub fn render_section(id: &str, heading: impl Render, content: Markup) -> Markup {
    html! { section #(id) { h2 { (heading) } (content) } }
}

/// The first cell identifies its row in a refresh. On a narrow screen, each cell is shown with its heading.
pub fn render_table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [Markup; N]>) -> Markup {
    let mut rows = rows.into_iter().peekable();
    html! {
        @if rows.peek().is_none() { p.note { "None." } } @else {
            .scroll { table {
                thead { tr { @for heading in headings { th scope="col" { (heading) } } } }
                tbody { @for row in rows {
                    tr {
                        @for (heading, cell) in headings.iter().zip(row) { td data-label=(heading) { div { (cell) } } }
                    }
                } }
            } }
        }
    }
}

/// The browser replaces the text with its local time.
pub fn render_time(time_ms: u64) -> Markup {
    html! { span data-time-ms=(time_ms) { (format_utc_time(time_ms)) } }
}

/// Says when the contents were read.
pub fn render_date(time_ms: u64) -> Markup {
    html! { span.note #date { "As of " (render_time(time_ms)) } }
}

pub fn render_optional(value: Option<impl Render>) -> Markup {
    html! { @if let Some(value) = value { (value) } @else { (ABSENT) } }
}

/// Separates `items` by commas, and collapses all but the first few.
pub fn render_list(items: impl IntoIterator<Item = impl Render>) -> Markup {
    /// The items of a list that are shown. The others are collapsed.
    const VISIBLE_COUNT: usize = 12;
    let items: Vec<_> = items.into_iter().collect();
    let (visible, collapsed) = items.split_at(items.len().min(VISIBLE_COUNT));
    let join_items = |items: &[_]| {
        html! {
            @for (index, item) in items.iter().enumerate() { @if index > 0 { ", " } (Render::render(item)) }
        }
    };
    html! {
        (join_items(visible))
        @if !collapsed.is_empty() { details { summary { "and " (collapsed.len()) " more" } (join_items(collapsed)) } }
    }
}

/// Capitalizes a message, ends it with a full stop, and sets its backticked parts as code.
pub fn render_sentence(message: &str) -> Markup {
    let mut text = message.trim_end().trim_end_matches('.').to_owned();
    let starts_with_identifier = text.split(' ').next().is_some_and(|word| word.contains('_'));
    if let Some(first) = text.get_mut(..1).filter(|_| !starts_with_identifier) {
        first.make_ascii_uppercase();
    }
    html! {
        @for (index, part) in text.split('`').enumerate() {
            @if index % 2 == 1 { code { (part) } } @else { (part) }
        } "."
    }
}
