# The old equipment's policy stayed after `equipment_changed`

Case: `equipment-change-keeps-old-policy`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** With the key set to today and no newer row, the import failed, and the earlier policy stayed adopted.

**Cause.** An unusable log keeps the policy of the same release, and nothing recorded for which equipment that was derived.

**Fix.** release.json records `equipment_changed`, and only a policy with the current value is kept.

**Test.** `unusable_log_keeps_no_policy_of_the_earlier_equipment`.

**Cost.** One optional field. The agent applies this at its start; a held policy stays until its engineer withdraws it.
