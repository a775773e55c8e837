//! A copy of OUT that followed links has each site's policy twice, until the next run links `released/` again.

use std::path::PathBuf;

use pessimist_site_store::SiteConfig;

/// Returns OUT/sites/<site> if `config` belongs to OUT/state/sites/<site>, and its `released/` is no link.
pub fn find_unlinked_output_directory(config: &SiteConfig) -> Option<PathBuf> {
    let data_directory = config.data_directory.canonicalize().ok()?;
    let (site, state_directory) = (data_directory.parent()?.file_name()?, data_directory.ancestors().nth(3)?);
    let directory = state_directory.with_file_name("sites").join(site);
    let is_local = state_directory.join("membership.toml").exists();
    (is_local && directory.is_dir() && !config.get_released_directory().is_symlink()).then_some(directory)
}
