# A revoked operator's unused tokens still enrolled sites

**Found by** a tester of the operator's tools. Release 0.2.0 has it too.

**Symptom.** A token for an enrolled site stayed valid after `keys revoke operator`. Its holder replaced the site's key, and the plant's agent exited.

**Cause.** A revocation did not look at tokens.

**Fix.** It removes each unused token whose invitation the list of changes attributes to that operator. Removing all tokens would interrupt other operators' enrolments.
The upgrade to ledger version 4 does the same for earlier revocations (mixed-builds-revocation-keeps-tokens, found by the fix's tester).

**Tests.** `revocation_of_an_operator_removes_only_the_tokens_that_it_issued_last` and `upgrade_removes_the_tokens_of_an_operator_that_was_revoked_before`.

**Cost.** A site that such an operator has invited in good faith needs a new token. Tokens from before the list of changes existed have no issuer, and stay until they expire.
