# A fleet whose operators score below the untrained policy never got a policy

Case: `first-fit-refused-forever`. **Found by** a tester of the unreleased 0.3.0. Release 0.2.0 has it too.

**How it showed.** The constant version 0 scored -202 on a command, and the fit to the logged actions about -430. All nine later rounds were refused.

**Cause.** A refusal shortens only the critics' steps, and those begin after the first fit is published.

**Fix.** After two refusals, the parent's constant policy competes with the fits on the check. If it wins, the critics improve it. That version
counts as untrained, so it cannot be released. The case now reaches -79 in its second night.

| Option | Verdict |
|---|---|
| Blend the parent with the fit by the step scale | Not built. A sixteenth of this gap is still 7%. |
| Let the parent always compete | Not built. It would replace fits that the gate passes, which start within the logs. |

**Test.** `learning_starts_from_the_untrained_policy_if_the_gate_refuses_the_first_fit`.

**Cost.** Such a fleet loses two rounds, and a short first night can release a nearly constant policy.
