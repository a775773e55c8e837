# A shared price change flagged a log that covers other dates

**Found by** a developer, while fixing [the same flag for large logs](bug-shared-price-rise-flags-site.md).

**Symptom.** A price change of over 24% at all plants flagged a plant, and so stopped its policy, in three cases: its log began before the others' and the change, or was much shorter than theirs
and the change recent, or was much longer and the change gradual.

**Cause.** An upload had the size of a change but no date, so the merge could not tell which other logs could have shown it.

**Fix.** An upload's metadata has its log's number of transitions, and the sixteenth in which a step lies. The logs are taken to end together. A step is also compared with only those logs that could show it, and needs
three of them. A drift is also compared with the others' drifts over the same length of time. The key is optional, so the learner version stays, and an agent of 0.4.0 is compared as before.

**Cost.** A meter's step that fewer than two other logs could show, since it is too old or [too recent](bug-recent-meter-step-not-flagged.md) for them, is not flagged: its upload equals that of a price change. The dynamics model follows either.
A node learns that sixteenth; the heartbeat already had the log's size. A saved learner state of the earlier format is computed again.

**Tests.** `a_price_rise_before_most_logs_began_flags_no_site`, which was the expected failure, and `a_shared_price_change_flags_no_log_of_another_length`.
