# A latest policy without a score failed every run

Case: `unscorable-policy-fails-every-run`. **Found by** a tester of the cluster's core.

**How it showed.** A changed simulator printed `-inf` for the latest policy. Each run failed after up to nine leader changes, also after `tasks activate`.

**Cause.** The error ended the run before the activation was read.

**Fix.** If the untrained policy gets a score and no majority scores the latest one, that is a changed simulator. The run names `tasks activate`, and after it starts from the untrained policy.

**Tests.** `activation_starts_anew_if_the_changed_simulator_cannot_score_the_latest_policy`.
