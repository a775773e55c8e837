# An outage of the check skipped the first fit

**Found by** a tester of [the fix that caused it](../learner/bug-first-fit-refused-forever.md). It was never released.

**How it showed.** A first night released a nearly constant policy that scored -975, where the fit to the logs scores -632.

**Cause.** The check recovered during a ranking, after the fits' calls and before that of the constant parent, which won.

**Fix.** The parent must win a second ranking.

**Test.** `check_outage_that_ends_at_the_untrained_policy_does_not_skip_the_first_fit`.

**Cost.** One more ranking where the parent wins. A check that fails on the fits in both still selects the parent.

**A regression** (`check-timeout-defeats-second-ranking`, from a tester). After a timeout the second ranking has no score, and the untrained policy could never win. Such a ranking
now leaves the first in force: `untrained_policy_wins_if_the_second_ranking_has_no_score`.
