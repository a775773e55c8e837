//! Links between sites, runs, releases and versions.

use std::collections::BTreeSet;

use maud::{Markup, html};
use pessimist_ledger::SiteId;

use crate::page::render_list;
use crate::plant::PLANT_PAGE_FILE;

pub enum Links {
    /// Holds the path of the overview.
    Dashboard(String),
    /// A file beside the pages of these plants. Nothing else has a page.
    Report(BTreeSet<SiteId>),
}

impl Links {
    /// `kind` is "run", "release" or "version".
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

    pub fn link_sites<'a>(&self, sites: impl IntoIterator<Item = &'a SiteId>) -> Markup {
        render_list(sites.into_iter().map(|site| self.link_site(site)))
    }
}
