# Repeated meter failures count as rests (open)

**Known issue (wrong rows or no advice).** If a meter fails to 0 three times in a similar way, or is dead at the log's start, import takes that for a rest, and the cost is too low.

**Symptom.** The mean reward is -187 for a true -225. 0.3.0 dropped the repeated failures, but also kept a dead start.

**Cause.** The proposed contract takes the failures for the signal's longest rest. By the code, `find_unconfirmed_key` also ignores a long proposed `max_constant_seconds`, so `control` asks
for no confirmation.

**Expected failure.** None yet.
