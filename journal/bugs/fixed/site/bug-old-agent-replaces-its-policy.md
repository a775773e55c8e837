# An agent of 0.2.0 replaced its policy after the cluster's upgrade (old-agent-replaces-its-policy)

Found by a tester of the unreleased 0.3.0.

**Symptom.** The old agent installed each new release, and derived it by its old rules. One of four lost an adopted policy that way.

**Cause.** That agent checks the learner's version only before training, and the poll offered it every release.

**Fix.** A site that reports an earlier learner and an installed release is offered only the last rollback or withdrawal after it.
Hiding every release would have kept a withdrawn policy running at a plant that was offline until the next release.

**Test.** `agent_of_an_earlier_learner_gets_only_rollbacks_and_withdrawals`.

**Cost.** Such a site also misses an operator's release of an old version. It still derives a rollback's model, or its first release, by its old rules.

**Remainder (old-agent-follows-unrelated-rollback).** A second tester saw an agent with release 1 follow a rollback from release 3 to 2.
A rollback is now offered only if it undoes the installed release. The same test shows it.

**Regression (old-agent-misses-undone-withdrawal).** A third tester saw an agent that had applied a withdrawal stay without a policy after
`releases rollback`: the rollback has the withdrawal's version, so it "undid" nothing. An agent without a policy has none to protect,
and is again offered every rollback. The same test shows it, and an agent of 85c7974 confirmed both the bug and the fix.

**A lead that was ruled out.** After a withdrawal, such an agent is also offered a rollback between two later releases of the newer learner.
An agent of 85c7974 installed that one with the same verdict as its first release, and `advise` answered all 600 rows. It had no policy to lose.

**Regression (old-held-agent-keeps-rolled-back-policy, old-held-agent-installs-rolled-back-release).** A tester of the operator's tools saw a held
agent of 0.2.0 keep a rolled-back policy, and offer a rolled-back release for approval. That agent judges a rollback by the last release that it has stored, and
the poll hid those. A held agent now gets every release, unless a reversal of its installed one is due. The next tester saw that it then removed its policy after an unrelated rollback, if
the hold began after hidden releases (`hold-removes-old-agents-policy`). Such a rollback now reaches it as an ordinary release. The same test shows both. The cost: `policy resume` at such a site installs a policy that the old rules derived.
