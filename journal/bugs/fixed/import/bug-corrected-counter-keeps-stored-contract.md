# A corrected counter kept its stored `max_increase`

Case: `corrected-counter-keeps-stored-contract`. **Found by** a tester of the site's programs.

**Symptom.** After a meter's unit was corrected from kWh to MWh, every increase counted as a reset, and the log had no transitions.

**Cause.** Only a changed rest made a site propose a contract again.

**Fix.** `signals.json` keeps three readings of each counter. If all that the log still has have changed by over a tenth, the counters get new contracts.

**Test.** `rescaled_counter_gets_a_new_contract_but_later_rows_relax_none`.
