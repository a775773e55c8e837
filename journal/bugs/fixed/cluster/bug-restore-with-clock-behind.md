# A forced restore with a clock that was behind reused numbers

**Found by** a reader of the journal of release 0.2.0: J13.

**Symptom.** With the clock before the backup's last round, a forced restore skipped two numbers.

**Cause.** The backup's age saturated at zero.

**Fix.** Such a clock is provably wrong, so the age is taken as a year. A clock that is late but past that round still skips
100 numbers per second, far more than real rounds use.

**Tests:** `forced_restore_reuses_no_number_although_the_clock_is_behind_the_backup`.

**Cost.** Version numbers above three billion in that case.
