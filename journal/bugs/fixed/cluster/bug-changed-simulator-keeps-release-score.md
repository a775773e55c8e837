# The best version kept its score after an accepted change of the simulator

Case: `changed-simulator-keeps-release-score`. **Found by** a tester of the record of clients' requests.

**How it showed.** A corrected simulator scored the release 50 instead of 100, and the latest version as before. Every run still compared with 100, and released nothing.

**Cause.** Only the latest version was scored again at a run's start.

**Fix.** A majority also scores the best version. A change needs `tasks activate`, and then leads to a new start, after which the release is scored again.

**Tests.** `changed_score_of_only_the_best_version_needs_an_activation_and_then_counts`.

**Cost.** One more call at the start of a run whose best version is not the latest.
