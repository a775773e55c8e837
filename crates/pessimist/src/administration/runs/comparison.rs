//! A run's settings, and how an experiment compares with production.

use std::fmt;

use pessimist_ledger::{Run, ScoredVersion};
use pessimist_protocol::Client;
use pessimist_report::{convert_not_found, format_score};
use serde::Serialize;
use serde_json::Value;

/// Returns the learner's settings that differ from the defaults, or null if they cannot be read any more.
pub async fn fetch_settings(client: &Client, run: u64) -> anyhow::Result<Value> {
    match client.get_run_description(run).await {
        Ok(description) => Ok(serde_json::from_str(&description.spec.learner_settings)?),
        // This build may refuse the task or the settings of an earlier one.
        Err(error) if error.get_code().is_some() => Ok(Value::Null),
        Err(error) => Err(error.into()),
    }
}

/// Both scores are from the experiment's own check and, for the fleet check, from the same logs.
#[derive(Serialize)]
pub struct Comparison {
    experiment: ScoredVersion,
    production: ScoredVersion,
    /// Positive if the experiment is better.
    difference: f64,
    /// Those of the run that published the production version.
    production_settings: Value,
}

impl Comparison {
    /// Returns `None` unless `run` is an experiment whose check has scored both a version of its own and the release.
    pub async fn fetch_for_run(client: &Client, run: &Run) -> anyhow::Result<Option<Self>> {
        let scores = run.best.zip(run.released_baseline).filter(|_| run.get_experiment().is_some());
        let Some((experiment, production)) = scores else { return Ok(None) };
        let production_settings = match convert_not_found(client.get_version(production.version).await)? {
            Some(version) => fetch_settings(client, version.manifest.run).await?,
            None => Value::Null,
        };
        Ok(Some(Self { experiment, production, difference: experiment.score - production.score, production_settings }))
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { experiment, production, difference, production_settings } = self;
        writeln!(formatter, "Production settings: {production_settings}")?;
        writeln!(
            formatter,
            "Version {} scores {}, {difference:+.4} against the released version {} (higher is better).",
            experiment.version,
            format_score(experiment.score),
            production.version
        )
    }
}
