# `local` kept the policy of a site whose log was removed

**Found by** a tester of release 0.2.0: `removed-site-policy-evaluated`.

**Symptom.** The old file counted in the night's savings, and survived a withdrawal.

**Cause.** Only sites with a log get an agent, and nothing else changed `OUT/sites`.

**Fix.** Each night first removes the policy and record of every site without a log. The states of its trial and supervisor stay.

**Test.** The second night in `tests/test_local.py`, which removes a log.

**Cost.** A policy that such a site held is removed too, since no withdrawal could reach it.
