# One fleet score, and a gate without an exemption

**Problem.** The fleet check promised both that no version drops by 2% and that no minority can block a candidate. One site at the median whose gain falls
is either a real loss or a lie, so the promises contradict each other. 0.3.0 chose by an exemption (`has_false_evaluators`), after which a score of -0.60 was
followed by -0.98, and by a limit on the loss, under which a false quarter hid 10 points at 59 of 90 honest sites. `versions list` also showed scores of
different rounds' judges in one column, so it listed drops that the gate had never seen.

**Decision.** The 2% holds, and blocking is permitted, since a refused round costs only time.

- The score is the mean gain without the highest and the lowest quarter. Each gain is first limited to three median absolute deviations, which has no unit
  and leaves even 49% of false evaluators without effect where the honest ones agree, as in the fault test.
- An earlier version counts with its own score, or with the candidate's plus the judges' mean loss without the favorable quarter, whichever is higher.

| Option, on `crates/round/tests/round/false_evaluators.rs` (30 of 120 false, ten nights) | Result |
|---|---|
| The trimmed score alone, with a veto if the median judge loses 2% | The true score fell from -0.80 to -0.88. With the false sites above all honest ones, the score is that of the upper two thirds, which rises with the spread |
| The paired loss too, with its top quarter winsorized, so that it stays in the honest range | The same fall. The bias of 0.22 standard deviations exceeded the true loss of a step, so each candidate became the best version |
| The paired loss, limited to two median absolute deviations | One release in 12 seeds was 0.08 points worse than the one before |
| **The paired loss, limited to three** | No step over 2%, and no worse release |
| A score that chains the trimmed differences | Not built. No quarter could block it, but one could move it anywhere over many rounds |
| A stored panel with each site's last evaluator | Not built. The scores of a night would be comparable, but the merge state would grow by an evaluator for each judge |

My wrong guess was that the trimmed score would be enough. A bound on each score is no bound on the difference of two.

**Cost.** A false quarter can now stop the progress. With a true gain of 0.2 points a step, the release gained 53 to 56 points in nine nights if the false sites
claimed no difference, 10 to 16 if they claimed a loss of 5 points, and nothing if they reported every earlier version above all honest gains and the candidate
below them. 0.3.0 gained over 10 points in that last case, through the exemption. Suspending those sites ends it. Four false evaluators of nine moved a score
by 1.8 points, where 0.3.0 kept any minority within about 1.

**The lists.** Manifests keep each round's scores. `rescale_scores` multiplies earlier versions by the ratios that the gate saw, back from the newest listed version.

## Changes since the release

That cost was [a regression](../../bugs/fixed/learner/bug-false-quarter-blocks-releases.md). Any score of one version's gains has it: four replacements of a quarter lead from one fleet to any
other, so some quarter moves the score by a part of the honest spread. The spread can be made small instead. The score now averages each judge's change since the release,
which is fixed for a run, so it is still one function of a version. A final limit keeps it within the honest gains.

The cells are the points that the release gains in nine nights, on four seeds. 54 are possible.

| Outliers | Claimed loss of 5 points | 10 | 20 | 50 |
|---|---|---|---|---|
| Limited to three deviations, without the release as the origin | 10 to 16 | | | 0 |
| Count as the median | Over 5 | | | 52 to 56 |
| Hampel's function | 9 to 14 | 5 to 8 | 1 to 12 | 0 to 37 |
| **Hampel's function in the score, and the median in the paired loss** | 6 to 10 | 12 to 23 | 17 to 44 | 45 to 52 |

The second row's score is not continuous: at five unlike plants it jumped by 13 points, and the gate refused the shortest step.

Three designs were rejected on paper. Dropping the judges that oppose a candidate is the old exemption. Dropping last night's opponents also removes honest
plants that keep losing. Bounding an evaluator's slope does not help, since a reversed slope of the usual size suffices.
