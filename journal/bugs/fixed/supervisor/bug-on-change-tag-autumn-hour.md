# A tag that is sent on change skipped the first autumn hour

Case: `on-change-tag-skips-autumn-hour`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** After setpoint changes at 23:00, 01:00 and the first 02:00, that hour's rows were dated an hour late.

**Cause.** The [resolver](bug-live-hourly-repeated-hour.md) took the tag's last interval of 2 hours for its period, and moved the whole series.

**Fix.** A tag's interval counts only if its local time repeats, or if no value is held and the tag was in the series' latest step.

**Test.** `a_tag_that_is_sent_on_change_does_not_skip_the_first_autumn_hour`.

**A held feed that skips the first 02:00** had its second 02:00 dated an hour early. Now a line after a gap takes the second occurrence if the system clock has advanced
by as much, within 3 minutes (`a_held_feed_that_was_silent_in_the_first_hour_continues_in_the_second`).

**Cost.** In piped history, such a line is still an hour early.
