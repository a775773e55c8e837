# The first task could be renamed while its pilots had a candidate

Case: `rename-beside-staged-release`. Case: `task-renamed-beside-staged-release`. **Found by** a tester of the cluster's core, and by one of the clients' histories.

**Symptom.** After the rename and the promotion, every run was refused.

**Cause.** The check of the name read only the fleet's release.

**Fix.** It reads the candidate first.

**Test.** `task_keeps_its_name_while_the_pilots_have_its_candidate`.
