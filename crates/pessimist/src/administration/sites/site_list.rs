//! The sites that a command names, in its arguments or in a file.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_types::SiteId;

#[derive(clap::Args)]
pub struct SiteList {
    #[arg(value_name = "SITE", required_unless_present = "from_file")]
    sites: Vec<SiteId>,
    /// A file with one more site on each line
    #[arg(long, value_name = "FILE")]
    from_file: Option<PathBuf>,
}

impl SiteList {
    pub fn is_single_argument(&self) -> bool {
        self.sites.len() == 1 && self.from_file.is_none()
    }

    /// Returns each site once, in the given order.
    pub fn read_sites(self) -> anyhow::Result<Vec<SiteId>> {
        let (mut sites, mut seen) = (self.sites, HashSet::new());
        sites.extend(self.from_file.as_deref().map(read_file).transpose()?.into_iter().flatten());
        sites.retain(|site| seen.insert(site.clone()));
        Ok(sites)
    }
}

fn read_file(path: &Path) -> anyhow::Result<Vec<SiteId>> {
    let text = pessimist_task::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
    let parse_line = |(line, number): (&str, usize)| {
        // A spreadsheet may quote its cells.
        line.trim_matches('"').parse().with_context(|| format!("line {number} of {}", path.display()))
    };
    let sites = lines.map(parse_line).collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(!sites.is_empty(), "{} names no site", path.display());
    Ok(sites)
}
