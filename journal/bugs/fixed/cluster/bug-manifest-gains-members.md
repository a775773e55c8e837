# A manifest gained a member with each rotation of the signing key

**Found by** the history checker of an earlier tester, run by a tester of the fixes (B1). It was never released.

**Cause.** Each later key signed in a member `signature_N`. A reader that follows the documented members of 0.2.0 saw unknown fields.

**Fix.** All hashes are in `signature`, newest first. Without a rotation, the bytes equal those of 0.2.0. A first draft let each hash cover
only the body. One site could then have appended digits, and an older backup would have adopted that manifest under another hash.

**Test.** `rotation_adds_no_member_to_a_manifest`.
