# The changelog's order of the upgrade stopped every policy in a cluster of 0.3.0

Case: `agents-first-upgrade-from-0-3-0`. **Found by** a tester of the operator's tools.

**Symptom.** Each agent that was upgraded before the nodes reported that the cluster grants no lease, and its plant returned to its own controller.

**Cause.** The first step said to upgrade the agents first, which suits only nodes of 0.4.0.

**Fix.** From an earlier release, the step now upgrades the nodes first, and the agents before any rotation or recovery.

**Test.** None, since only the text was wrong. The case's script follows the earlier text, and so still shows the symptom.
