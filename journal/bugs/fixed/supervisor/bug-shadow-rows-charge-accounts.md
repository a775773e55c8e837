# A shadow process exhausted the accounts of real advice

Case: `shadow-rows-charge-accounts`. **Found by** a tester of the plant's live advice. A trial feed with a wrong unit paused 780 of 1,152 real rows.

**Cause.** Its violations were recorded in the shared journal, where any recent advice made them chargeable.

**Fix.** Shadow mode has its own files, `policy.shadow.*`. [The decision](../../../decisions/supervisor/account-inputs.md) has the alternatives.

**Test.** `a_shadow_process_changes_no_file_of_real_advice`.
