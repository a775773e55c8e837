# A network that settles slowly biased the measured saving (J21)

**Found by** a reader of the journal of release 0.2.0. With an unlogged lag of 6.5 hours and blocks of 10, the midpoint was 0.52 of the true saving.

**Cause.** The policy's effect lasts into the own controller's blocks. [measured-savings.md](../../../decisions/supervisor/measured-savings.md) lists the failed corrections.

**Fix.** `savings` withholds its figure if the effect still changes in the second half of the blocks after a switch. That trend is now regressed on the dither, the disturbances and the stored heat, which
lowered its standard error from 0.049 to 0.032 on eight trials, for a true trend of about 0.13. Scaling each block's prediction by its own price changed nothing. A trend that is not significant widens the interval by three times its size.

**Limit.** 8 of 40 trials still get a figure. A slow plant with a large saving, and a fast one with half of it, give the same rows under another draw of the unlogged demand. So no test on
finite rows refuses every slow plant, as the former expected failure demanded. All eight intervals contain both the truth and 0.

**Test.** `a_network_that_settles_slowly_usually_gets_no_figure_and_never_a_wrong_interval`.
