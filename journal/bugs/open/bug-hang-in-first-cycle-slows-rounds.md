# A site that hangs in its first cycle slows the rounds (partly open)

**Known issue (stalls and crashes).** A site whose first cycle loops endlessly can make a night several times as long.

J35, noted by the developer of the straggler policy in straggler-policy.md.

- **Symptom:** in the simulation, one such site among 120 equal ones made the night last 432 s instead of 103 s. A real agent whose
  import blocked, as on a network share that does not respond, reported its cycle without end.
- **Cause:** the agent detected a hang by comparison with its earlier cycles of the run. A first cycle has none, and it
  sets the pace so that a slow site can take part.
- **Fix:** once the model has arrived, a first cycle is not reported while the agent's background threads have used under 10 ms of CPU
  time in 20 s. A slow site uses far more, and a site that continues is reported again. The simulated night lasts 104 s. The simulated
  agent feeds its CPU time to the same code.
- **Rejected:** a shorter timeout would starve slow sites, as `first-cycle` did in that journal.
- **Open:** a hang in an endless computation looks like a slow site, and sets the pace for three straggler caps.
  `site_that_hangs_in_its_first_cycle_while_it_uses_cpu_costs_at_most_the_cap` is its expected failure.
- **Tests:** `site_that_hangs_in_its_first_cycle_costs_at_most_the_cap`, `first_cycle_is_hung_only_while_its_local_work_uses_no_cpu` and
  `test_site_whose_first_import_blocks_stops_setting_the_pace`.
