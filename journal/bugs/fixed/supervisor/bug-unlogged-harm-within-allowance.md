# A cost without a reading was charged only as time

**Found by** a [second reader](../../../measurements/second-reading-of-import-gate-and-smoother.md#the-supervisor). Advice that caused a cost while the meter had no reading lost up to 23.7% in 14 days.

**Cause.** A step without a reward spent an allowance of 24 hours, refilled at 5% of the time. It was sized for a poor link, whoever has one.

**Fix.** A link loses readings whoever controls the plant, and harm only under advice. A second bucket (`accounts/gaps.rs`) holds 2 hours, and grows and refills with
twice the own controller's rate, from the log or from the live baseline blocks. A pause collects that evidence. A gap that follows advice no longer counts toward the log's rate.

**Rejected without a run.** Pricing an unknown step as a loss would pause for two weeks after a harmless gap of two hours. A fallback after each gap would halve the advice at a
plant that loses 4% of its readings. Shrinking the first bucket would pause for 500 days after one lost reading of a daily meter, so it stays, and the new one pauses for at most two days.

**Limit.** Two histories have the same rows: the link fails for two hours under advice, or advice causes a cost that also blanks the meter. So those first hours can cost any amount.

**Test.** `a_cost_without_a_reading_stays_within_the_fortnight_bound` lost 20.2%, and now under 8%.
