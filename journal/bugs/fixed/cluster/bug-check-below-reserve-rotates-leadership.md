# A check whose own files took the disk below the reserve rotated the leadership for ever

Case: `check-below-reserve-rotates-leadership`. **Found by** a tester of the fixes to the leadership; 0.4.0 did not have it.

**Symptom.** No round opened in 150 s, with 37 transfers.

**Cause.** A leader yielded 3 s after its disk reached the reserve. That cancelled the check and freed its files, so each replica looked healthy until it led.

**Fix.** A full disk impairs a leader only once a probe has found it full while no check had files on it.

**Tests.** `test_round_opens_although_the_check_takes_each_disk_below_its_reserve`, `disk_that_only_a_check_has_filled_is_not_full_without_checks`.

**Cost.** A leader whose disk another program fills during a check yields only after that check.
