# The leader aborted with a stack overflow

**Symptom.** In development builds, the leader exited with SIGABRT just after a round had opened: twice in five minutes of `benchmarks.scaling.several_tasks`, and once in the fault test with two tasks.

**Cause.** `RecentCache::get_or_load` was an `async fn`, and so held its `load` future several times. Nested caches multiplied that. The driver's five outer stack frames took 1.46 MB of the thread's 2 MB, and a deep call then overflowed it.

**Wrong guess.** The fault test reported it during `corrupt_database`, which was a coincidence.

**Fix.** The cache boxes `load` first. No future of the coordinator exceeds 16 kB now, which the lint `clippy::large_futures` enforces.
