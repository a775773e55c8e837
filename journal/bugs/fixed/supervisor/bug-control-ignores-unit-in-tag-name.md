# `control` ignored the unit in a tag's name (control-ignores-unit-in-tag-name)

Found by a tester of the plant's side.

**Symptom.** Without a historian, `control` took the tag `Outdoor [degF]` as degC and acted on all steps. Import and `advise` converted the same
recorded rows, and declined them.

**Cause.** The check at the start read only the files in `logs`, and not the header that `control` itself writes.

**Fix.** The check also resolves the unit in each current tag's name, with import's code. Another unit than the declared one, or
than the task's if none is declared, is an error that names the setting. Taking the name as a declaration was rejected,
because it would silently change the unit of existing limits and amplitudes.

**Test.** `control_refuses_a_tag_whose_name_states_a_unit_that_live_values_would_not_get`.

**Cost.** Such a plant must add `unit` before `control` starts.
