# An optional meter without live readings counted as 0

Case: `absent-optional-meter-hides-loss`. **Found by** a tester of the plant's live advice. The log had a pump meter that the live feed lacked, and advice lost 24% unnoticed.

**Cause.** A column that has never reported is absent, and the reward reads 0 for it. Only constraints were compared with the log.

**Fix.** While an optional column of the logged reward has had no live reading, rows are declined with its name, and their reward is unknown. [The decision](../../../decisions/supervisor/account-inputs.md) has the alternatives.

**Cost.** A plant with such a meter gets no advice until its first live reading.

**Test.** `an_optional_meter_of_the_log_is_needed_live`.
