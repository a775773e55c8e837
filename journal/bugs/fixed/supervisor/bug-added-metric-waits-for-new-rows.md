# The agent ignored a changed metric until its log changed

Case: `added-metric-waits-for-new-rows`. **Found by** a tester of the clients.

**Symptom.** After a task with another metric or `reward_unit` was released, the site still shared the earlier task's quantities.

**Cause.** The key of the cached analysis omitted `[[metrics]]`, `reward_unit` and `[signals]`.

**Fix.** It includes them. Such a change now costs one import.

**Test.** `a_changed_metric_unit_or_contract_needs_another_analysis`.
