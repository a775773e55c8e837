//! Links between sites, runs, releases and versions.

use std::collections::BTreeSet;

use maud::{Markup, html};
use pessimist_types::SiteId;

use super::listing::Listing;
use crate::format::format_count;
use crate::page::render_list;
use crate::plant::PLANT_PAGE_FILE;

/// The most sites that one list links. A run's page has such a list for each refused round.
const MAX_LINKED_COUNT: usize = 50;

pub enum Links {
    /// Holds the path of the overview.
    Dashboard(String),
    /// A file beside the pages of these plants. Nothing else has a page.
    Report(BTreeSet<SiteId>),
}

impl Links {
    /// `kind` is "run", "round", "release" or "version".
    pub fn link_record(&self, kind: &str, number: u64) -> Markup {
        match self {
            Self::Dashboard(root) => html! { a href={ (root) (kind) "s/" (number) } { (kind) " " (number) } },
            Self::Report(_) => html! { (kind) " " (number) },
        }
    }

    /// A site ID has no character that has a meaning in a URL.
    pub fn link_site(&self, site: &SiteId) -> Markup {
        match self {
            Self::Dashboard(root) => html! { a href={ (root) "sites/" (site) } { (site) } },
            Self::Report(linked_sites) if linked_sites.contains(site) => {
                html! { a href={ "sites/" (site) "/" (PLANT_PAGE_FILE) } { (site) } }
            }
            Self::Report(_) => html! { (site) },
        }
    }

    /// Names the first `MAX_LINKED_COUNT` sites, and counts the others.
    pub fn link_sites<'a>(&self, sites: impl IntoIterator<Item = &'a SiteId>) -> Markup {
        let mut sites = sites.into_iter();
        let list = render_list(sites.by_ref().take(MAX_LINKED_COUNT).map(|site| self.link_site(site)));
        let omitted_count = sites.count();
        html! { (list) @if omitted_count > 0 { "and " (format_count(omitted_count)) " others" } }
    }

    /// Links to the round's own page if `link_sites` omits some of its missing sites.
    pub fn link_missing_sites(&self, round: u64, sites: &[SiteId]) -> Markup {
        html! {
            (self.link_sites(sites))
            @if sites.len() > MAX_LINKED_COUNT { " in " (self.link_record("round", round)) }
        }
    }

    /// Renders the first of `items`, with a search on the dashboard's page `path`. A report has them all.
    pub fn render_first_items<T>(
        &self,
        path: &str,
        items: Vec<T>,
        render_rows: impl FnOnce(Vec<T>) -> Markup,
    ) -> Markup {
        match self {
            Self::Dashboard(root) => {
                Listing::default().render_items(&format!("{root}{path}"), items, |_| String::new(), render_rows)
            }
            Self::Report(_) => render_rows(items),
        }
    }
}
