# A network that settles slowly biases the measured saving (J21, partly open)

**Known issue (wrong rows or no advice).** `savings` is biased if the network does not settle within half a block, by half on a test plant. It
detects that, and gives no figure, in only about two of three such trials. Set `supervisor.settling_hours`.

Found by a reader of the journal of release 0.2.0.

**Symptom.** `savings` gave 2 false savings in 60, and midpoints of 3.7% for a true 2.5%.

**Fix.** The intervals were widened, and docs/savings.md reports that four pooled intervals contain the truth.
`every_period_is_unbiased_and_its_interval_contains_the_truth` covers a plant that settles.

**Still open.** The policy's effect lasts into the own controller's blocks. With an unlogged lag of 6.5 hours and blocks of 10, the midpoint is 0.52
of the true saving in the mean of eight trials, against 0.94 without the lag. [measured-savings.md](../../decisions/supervisor/measured-savings.md) lists the failed attempts.

**Partial fix.** Blocks follow `supervisor.settling_hours`, and `savings` withholds its figure if the effect still changes in the second half of the blocks after a
change of control (`a_network_that_settles_slowly_usually_gets_no_figure`). The baseline blocks alone found 2 of 8 trials of 90 days. Adding the policy's first
blocks, with a threshold of 2.5 standard errors, found at least 5.

**Expected failure.** `a_network_that_settles_slowly_never_gets_a_figure`.
