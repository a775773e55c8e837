# A consent test read an outdated heartbeat

**Found by** a developer, when `test_price_whose_tag_differs_from_a_sensors_only_by_its_unit_stays_a_cost` failed once on an idle machine.

**Cause.** At its start, the agent rightly reported that its log does not fit the installed task. The first run took 0.2 s, so the test saw that problem
before the next heartbeat.

**Fix.** The test waits for the expected problem. It still fails if the site uploads, or never names the cost column.
