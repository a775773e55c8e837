# `hold_seconds` did not hold wide live rows

Case: `live-wide-rows-not-held`. **Found by** a tester of release 0.2.0.

**Symptom.** With a wide row every 15 minutes, 300 s steps and a lag, the replay answered 1,174 rows, and `advise --live` declined
all 400.

**Cause.** The history held values only within a row, so a row had no predecessor one step earlier.

**Fix.** If every required column is held, a step without a row is built from the values that were held at its time. That also works for
jittered and irregular rows. Such a step has no reward, since a meter's difference from a held reading covers several steps. A held
reward is no longer added again to a sum.

**Rejected.** Answering the steps in between, as a long layout does, would break a client that reads one answer for each row.

**Test.** `wide_live_rows_are_held_until_they_expire`, `a_meter_gives_no_live_reward_across_held_steps`, and the property test
`import_replay_and_live_feeds_agree_at_any_row_rate_and_across_a_restart`. The case now gets 392 answers of 400.

**Cost.** None. A trial still needs a row in every step, to see the reward.
