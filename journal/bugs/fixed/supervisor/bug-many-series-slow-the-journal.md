# Live advice for many series was eight times slower

**Symptom.** Eight current rows for each of 200 series took 20 to 25 s, against 2.5 to 3.1 s in 0.3.0. `store_row` rewrote all monitors for each row.

**Fix.** The monitors of n series are stored every n / 4 current rows. They are a cache, so a crash loses only those rows' learning. Each advised row is still synced.

**Test.** `the_monitors_of_many_series_are_not_stored_for_each_row`.
