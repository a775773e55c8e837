# A site that hangs in its first cycle slows the rounds

J35, noted by the developer of the straggler policy in straggler-policy.md.

- **Symptom:** in the simulation, one such site among 120 equal ones made the night last 432 s instead of 103 s. A real agent whose
  import blocked, as on a network share that does not respond, reported its cycle without end.
- **Cause:** the agent detected a hang by comparison with its earlier cycles of the run. A first cycle has none, and it
  sets the pace so that a slow site can take part.
- **Fix:** once the model has arrived, a first cycle is not reported while the agent's background threads have used under 10 ms of CPU
  time in 20 s. A slow site uses far more, and a site that continues is reported again. The simulated night lasts 104 s. The simulated
  agent feeds its CPU time to the same code.
- **Rejected:** a shorter timeout would starve slow sites, as `first-cycle` did in that journal.
- **Second fix:** an endless computation looks like a slow site, and set the pace for three straggler caps. A first cycle now does so for one cap, whatever the agent
  reports. The simulated night lasts 193 s. The cost: a site whose first cycle needs more than the cap is not awaited beyond it, and can miss most of a short run.
- **Real agents:** one of six used the CPU but never ended its first cycle, under a cap of 15 s. Three nights took 51 to 55 s before, and 24 to 25 s afterwards.
- **Rejected:** reporting completed steps instead of CPU time. The import and each fit would need to count them, and a loop that counts would still pace the run.
- **Tests:** `site_that_hangs_in_its_first_cycle_costs_at_most_the_cap`, `site_that_hangs_in_its_first_cycle_while_it_uses_cpu_costs_at_most_the_cap`,
  `first_cycle_is_hung_only_while_its_local_work_uses_no_cpu` and `test_site_whose_first_import_blocks_stops_setting_the_pace`.
