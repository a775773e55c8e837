# `policy resume` succeeded without ending the hold

**Found by** a tester as a lead, and reproduced by a developer.

**Symptom.** `policy resume` exited with 0 while the data directory was an empty mount point, or while the credentials directory was unmounted or
inaccessible. Afterwards releases were still held, and the agent removed a resumed policy again.

**Cause.** A hold has a file in each directory, and one that could not be seen counted as absent.

**Fix.** Before it changes anything, `resume` requires the site's certificate, and a data directory with a history or a release. A hold from before the
agent's first start needs neither of the last two. `approve` requires the certificate if it ends a withdrawal.

**Cost.** A site that has lost its credentials must enrol before it resumes. `resume` also fails before the agent's first start if nothing is held.

**Tests.** `test_withdrawal_ends_only_while_both_directories_are_reachable` and `test_command_works_before_the_agents_first_start`.
