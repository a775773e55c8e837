# A respelled sensor tag counts as a cost

Case: `respelled-sensor-tag-counts-as-cost`. **Found by** a tester who reviewed f17e333, which caused it.

**Symptom.** With a price "Gas (price)", changing the sensor "Gas (flow)" to "Gas (Flow)" stops the site's training.

**Cause.** Consent was compared byte for byte, and costs without case or unit.

**Fix.** Consent ignores case and separators, as the import does, and still includes the unit.

**Test.** `consent_covers_another_case_of_a_tag_but_not_another_unit` in `crates/agent/src/sharing.rs`.
