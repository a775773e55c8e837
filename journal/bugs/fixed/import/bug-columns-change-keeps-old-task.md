# Plants keep the old `[columns]` until a new release

Case: `columns-change-keeps-old-task`. **Found by** a tester of release 0.2.0.

**Symptom.** The exports and task.toml rename the timestamp and reward columns, and the next night does not beat the release.
`advise --config` then fails with `the column "timestamp" is missing`.

**Cause.** The site installs the task text of the released version's run, even if a newer text has the same
hash.

**Fix.** The site stores each run's task text with the version that the run started from. A derivation uses the release's own text, and if
the site lacks one of its columns, that of the last run after the released version that has the same hash. A new text
with the same hash no longer removes the policy file while it is written. A held policy keeps its text, since its `control` or
`advise` may depend on the names; `[format.columns]` can map them.

**Test.** `test_released_policy_follows_the_column_names_of_a_later_run` in `tests/operations/test_agent_recovery.py`.
