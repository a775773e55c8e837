# Build time

The README's two commands made a release build and a test build at opt-level 2, about 25 minutes each on 2 cores.

| Step | Result |
|---|---|
| One profile: opt-level 1, and 3 for the numeric crates | 30 CPU minutes with all test targets, against 27 for the release build alone |
| ring for aws-lc, but OPC UA, xlsx and the new crates added | 33 CPU minutes; `consensus` took 210 s, `coordinator` 170 s, Arrow and Parquet 320 s |
| opt-level 0 for the service crates and rarely executed dependencies, and no `arrow-cast` | 20 CPU minutes: 14.6 for the binary, 5.2 for the tests |

The tests enabled tokio's `test-util`, which would recompile everything above tokio, so the workspace always enables it.

At 6599eff, on 2 cores of a busy machine, the binary took 8.4 minutes, the demo 4.2 and the test targets 2.7, one run each. The tests
were not timed on 2 cores. They take about 46 CPU minutes, so the total is at least 38 minutes, against a target of 36.
