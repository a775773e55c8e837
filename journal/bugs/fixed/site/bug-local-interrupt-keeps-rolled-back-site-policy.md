# An interrupt after a rollback left the rolled-back site policies

Case: `local-interrupt-keeps-rolled-back-site-policy`. **Found by** a tester of the operator's tools. 0.2.0 has it too.

**Symptom.** `releases rollback` and then Ctrl-C left the undone policy in every `OUT/sites/*/policy.onnx` until the next night.

**Cause.** An agent keeps the policy for up to 15 s while it derives the replacement. `local` stopped the agents within that time.

**Fix.** After it has stopped the agents, `local` removes each site policy of an undone release.

**Test.** `test_interrupt_after_a_rollback_leaves_no_undone_site_policy`.

**Cost.** Such a site has no policy until the next night.
