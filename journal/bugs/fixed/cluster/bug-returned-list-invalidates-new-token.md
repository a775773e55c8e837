# A returned list invalidated a token from after the restore

**Found by** a tester of the unreleased 0.3.0: `returned-list-invalidates-new-token`.

**Symptom.** The operator invited a site that had enrolled again after the backup. Another site then returned its list, and the token was refused.

**Cause.** Adopting the revocation of a site's key also removed its token, although the restore had already removed every earlier one.

**Fix.** The token stays.

**Test.** `returned_list_keeps_a_token_from_after_the_restore`.

**Cost.** None.
