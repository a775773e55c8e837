# An upgraded fleet keeps its old release, and saves less (open)

**Known issue (a worse policy).** A fleet of unlike plants that trained under 0.3.0 can keep that release under the fleet check, and its site policies can then
save less than before (0.9% instead of 2.5%). A fresh start on the same logs saved 7.1%.

**Steps.** With 0.3.0, run `generate f --form field --sites 10 --scale 0.3 --seed 7316` and `local f --output o --rounds 14 --replicas 1`. Then run `local` of 0.4.0 on `o` with `--rounds 20`.
It releases nothing. A second night of 0.3.0 keeps its 2.5%. With 8 sites, `--scale 0.2` and seed 7311, the saving falls from 0.6% to 0.4%, against 8.6% after a fresh start.

**Cause.** The fleet check ranks the old model higher: -0.937, against -0.962 for the fresh one. Why the site policies save less was not traced.

**Expected failure.** None yet. It needs a model of such a fleet from 0.3.0 as a fixture.
