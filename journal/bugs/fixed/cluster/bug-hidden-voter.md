# `worker = true` left a hidden voter

Case `worker-setting-leaves-hidden-voter`, from a tester of release 0.2.0.

**Symptoms.** Two of five replicas restarted with `worker = true`. They were listed as workers but still voted, so stopping
them and one replica stopped the cluster. A worker that restarted without the setting promoted itself.

**Cause.** Registration stored any changed record, while only `nodes add` checked the role.

**Fix.** Both use one check. The refused node keeps its part in Raft, is not ready, and names the setting in its health.
A voter is listed as one even if release 0.2.0 stored the other role for it.

**Rejected.** A check of the node's own disk at its start: a removed node never receives its removal, so it could not be
added again in the other role.

**Tests.** `crates/consensus/src/tests/roles.rs`.

**Cost.** A hidden voter from 0.2.0 is not ready until its setting is corrected.
