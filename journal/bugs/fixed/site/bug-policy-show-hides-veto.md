# `policy show` hides a newer veto under a hold

Case: `policy-show-hides-veto-under-hold`. **Found by** a tester of release 0.2.0.

**Symptom.** A plant holds releases, and no longer adopts the installed release on its changed log. `policy show` still prints
only "Adopted" and a saving of 14.7%; `--json` has the new verdict.

**Cause.** It prints `latest` only if its release differs from the installed one.

**Fix.** `PolicyStatus::get_uninstalled_record` also returns the newer record of a held release if its verdict, reason or estimate
differs. The plant's page had the same filter, and uses that function too.

**Test.** `later_verdict_on_a_held_release_is_reported` in `crates/agent/src/policy_store.rs`.
