# A rotation from an outdated copy of the cluster directory locked out the sites

Case: `rotation-from-outdated-directory`. **Found by** a tester of the operator's tools. Release 0.2.0 has it too.

**Symptom.** The operator rotated the authority from a copy of `cluster` that predated an earlier rotation. The command exited with 0. The site then refused the nodes, and kept a withdrawn policy.

**Cause.** The new authority was a sibling of the one that the site trusted. `find_members` took nodes that refused its certificate for stopped ones.

**Fix.** Every `cluster` command that asks the nodes for the members fails if one presents a successor of the directory's authority. The error says where the current authority is.

**Test.** `test_a_directory_from_before_a_rotation_is_refused_until_it_has_the_current_authority`. **Cost.** None.

**Limit.** If no node answers, nothing shows that the directory is outdated.
