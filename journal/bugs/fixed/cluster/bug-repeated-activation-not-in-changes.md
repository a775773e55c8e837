# `changes` omitted a second activation that accepted new scores

Case: `repeated-activation-not-in-changes`. **Found by** a tester of the clients' histories.

**Symptom.** Only the first of two `tasks activate` with scheduled runs between them was listed.

**Cause.** An entry with the last one's author and text counted as a repetition.

**Fix.** A command that changes the stored activation is always listed.

**Test.** `activation_is_listed_again_after_a_run`.
