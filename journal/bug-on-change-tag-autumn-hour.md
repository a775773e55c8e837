# A tag that is sent on change skipped the first autumn hour

Case: `on-change-tag-skips-autumn-hour`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** After setpoint changes at 23:00, 01:00 and the first 02:00, that hour's rows were dated an hour late.

**Cause.** The [resolver](bug-live-hourly-repeated-hour.md) took the tag's last interval of 2 hours for its period, and moved the whole series.

**Fix.** A tag's interval counts only if its local time repeats, or if no value is held and the tag was in the series' latest step.

**Test.** `a_tag_that_is_sent_on_change_does_not_skip_the_first_autumn_hour`.

**Cost.** As in 0.2.0, a feed with held values that skips the first 02:00 has its second 02:00 dated an hour early, unless its step predicts it.
