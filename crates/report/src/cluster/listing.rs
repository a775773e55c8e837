//! Search and paging for the tables that have a row for each site.

use maud::{Markup, html};
use serde::Deserialize;

use crate::format::format_count;

/// The rows on one page of a table. A page with two such tables stays below 500 kB.
const ROW_COUNT: usize = 150;

/// The query of a dashboard's URL that selects the rows of a table of sites.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(default)]
pub struct Listing {
    /// Words that a row must all contain, in any case.
    search: String,
    /// The number of matching rows to skip.
    offset: usize,
}

impl Listing {
    /// Renders one page of the `items` whose `get_text` matches. `path` is that of the page which searches them, and
    /// is empty for the current one.
    pub fn render_items<T>(
        &self,
        path: &str,
        items: impl IntoIterator<Item = T>,
        get_text: impl Fn(&T) -> String,
        render_rows: impl FnOnce(Vec<T>) -> Markup,
    ) -> Markup {
        let search = self.search.to_lowercase();
        let has_all_words = |text: String| search.split_whitespace().all(|word| text.contains(word));
        let mut items: Vec<_> = items.into_iter().collect();
        let total_count = items.len();
        items.retain(|item| search.is_empty() || has_all_words(get_text(item).to_lowercase()));
        let match_count = items.len();
        // A list can shrink under its reader.
        let start = self.offset.min(match_count.saturating_sub(1) / ROW_COUNT * ROW_COUNT);
        let end = match_count.min(start + ROW_COUNT);
        let render_link = |label: &str, offset: usize| {
            let query = form_urlencoded::Serializer::new(String::new()).append_pair("search", &self.search).finish();
            html! { a href={ (path) "?" (query) "&offset=" (offset) } { (label) } }
        };
        html! {
            @if total_count > 0 {
                form.listing role="search" action=(path) {
                    input type="search" name="search" value=(self.search) aria-label="Search the plants";
                    button { "Search" }
                    span.note {
                        @if match_count == 0 { "No plant matches" } @else {
                            (format_count(start + 1)) " to " (format_count(end)) " of " (format_count(match_count))
                        }
                    }
                    @if start > 0 { (render_link("Previous", start.saturating_sub(ROW_COUNT))) }
                    @if end < match_count { (render_link("Next", end)) }
                }
            }
            (render_rows(items.drain(start..end).collect()))
        }
    }
}
