//! Experiments. Their versions continue the task's one chain, since the sites verify it and accept no older number.
//!
//! An experiment begins with a copy of the released version. The next production run begins with a copy of the version
//! that production had reached, and gets its best version and its merge state back. So no model descends from an
//! experiment.

use super::{Ledger, Outcome, require};
use crate::queries::get_existing_version;
use crate::{CommandError, Manifest, ProductionHead, Queries, VersionKind};

const MAX_NAME_BYTES: usize = 64;

impl Ledger<'_> {
    /// Returns the version that the experiment starts from.
    pub(super) fn check_experiment(&self, name: &str) -> Outcome<u64> {
        let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        require!(is_valid, InvalidArgument, "an experiment's name must be one line of 1 to {MAX_NAME_BYTES} bytes");
        self.require_current_announcement()?;
        self.require_outage_witnesses()?;
        let describe_error =
            || CommandError::InvalidArgument("an experiment starts from the release, but there is none".into());
        let version = self.store.get_release()?.ok_or_else(describe_error)?.version;
        if self.has_model(version)? { Ok(version) } else { Err(CommandError::UnknownVersion(version).into()) }
    }

    pub(super) fn begin_experiment(&mut self, name: &str, released_version: u64, now_ms: u64) -> Outcome<()> {
        if self.state.production.is_none() {
            let latest_version = self.state.latest_version.unwrap_or(released_version);
            self.state.production = Some(ProductionHead { latest_version, best_version: self.state.best_version });
            self.set_merge_states(self.state.merge_state, self.state.merge_state)?;
        }
        self.set_merge_states(self.state.production_merge_state, self.state.production_merge_state)?;
        self.append_copy(released_version, Some(name.into()), now_ms)
    }

    /// Does nothing unless the last run with a version was an experiment.
    pub(super) fn resume_production(&mut self, now_ms: u64) -> Outcome<()> {
        let Some(ProductionHead { latest_version, best_version }) = self.state.production.take() else { return Ok(()) };
        self.set_merge_states(self.state.production_merge_state, None)?;
        // A recovery can have lost any model. Without one, the run starts a new policy.
        self.state.best_version = None;
        let best_version = self.store.find_best_version_with_model(Some(latest_version), best_version)?;
        let released_version = self.store.get_release()?.map(|release| release.version);
        let mut sources = Vec::new();
        for version in [best_version.map(|_| latest_version), best_version, released_version].into_iter().flatten() {
            sources.extend(self.has_model(version)?.then_some(version));
        }
        let Some(&source) = sources.first() else { return Ok(()) };
        self.append_copy(source, None, now_ms)?;
        if let Some(best) = best_version.filter(|best| *best != source && sources.contains(best)) {
            self.state.best_version = Some(best);
        }
        Ok(())
    }

    /// The copy keeps the run and the score of `source`, so that the driver tests whether the check still gives that
    /// score.
    fn append_copy(&mut self, source: u64, experiment: Option<String>, now_ms: u64) -> Outcome<()> {
        let manifest = Manifest {
            kind: VersionKind::Initial,
            round: None,
            parent_score: None,
            best_score: None,
            active_site_count: 0,
            experiment,
            source_version: Some(source),
            ..get_existing_version(self.store, source)?.manifest
        };
        self.append_version(manifest, &[], now_ms)?;
        self.state.best_version = self.state.latest_version;
        Ok(())
    }
}
