# A plant that was told to check its meters was not listed under Problems

**Symptom.** With `--form field --sites 8 --scale 0.25 --scenario wrong-meter --seed 3`, the two faulty plants read "active". The merge flags
neither, but each finds its effects opposite to the fleet's.

**Cause.** The cluster's pages and the plant's page each had a rule for vetoes, and none for this verdict.

**Fix.** Both call `find_verdict_problem`. The heartbeat carries the finding only as its reason, so that text is a constant.

**Limit.** [An honest plant beyond its optimum](bug-honest-plant-counts-as-opposed.md) is listed too: one of six in that fleet. The remedy says so.

**Test.** `test_plant_with_opposite_effects_needs_attention`.
