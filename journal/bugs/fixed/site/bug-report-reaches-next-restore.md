# A site's report to one restore ended the next one's wait for it

**Found by** a developer, as one failure of `test_forced_restore_with_a_new_key_keeps_the_withdrawal_of_an_unfinished_one` under load.

**Symptom.** A restore was repeated while a site returned its history. The second one counted the site as reported, but lacked its withdrawal.

**Cause.** The agent's retries outlasted the first restore, so the second received only the end of a return that was prepared for the first.

**Fix.** The report names its epoch, and another epoch refuses it. The agent then starts again with the new view.

**Test.** `test_forced_restore_skips_the_numbers_that_silent_sites_have_seen`.

**Cost.** An optional query parameter. An agent of 0.2.0 does not send it.
