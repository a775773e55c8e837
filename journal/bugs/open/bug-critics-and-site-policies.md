# Critics hardly decided what plants run, and sites trained no policy (partly open)

**Known issue (a worse policy).** Equal plants without constraints train no policy of their own.

Covers K22. Found by a code reviewer of release 0.2.0, where random critics saved 7.5% and real ones 7.1%.

**Cause and fix.** A trial searched for its own offsets. In 0.3.0 it follows the [site's adaptation](../../decisions/learner/site-adaptation.md) of the shared policy.
A reader who did not write that learner measured `compare --form field --sites 6 --scale 0.3 --rounds 12 --trial-days 56 --trial-night-interval 14`
on the new seed 7100, one run each:

| Uploaded critics | Realized cost, % | Policy files, % | Shared policy's score |
|---|---|---|---|
| Real | -6.2 | -1.6 | -17 |
| Random | -2.6 | -0.7 | -53 |

**Against the brief.** The coordinator merges critics as an ensemble along a lower bound, and averages no parameters. A site's critic is
conservative through its support limits and penalties. Sites with an origin train [an anchored policy](../../decisions/learner/site-contexts.md#the-anchored-policy) in each round. Other unlike plants do so once per release, and
**equal plants without constraints train none**.

**Open.** Training one there was tried, and scored 43 against 72 on `standard`, and -333 against 55 on `hard`. One site's model adds only its errors.
It was tried again after the adaptation's [unstable step](../fixed/learner/bug-night-reverses-policy.md) was repaired, on seeds 0 to 2 with 12 sites and a merge with a clipped mean:

| Form | Global policy | Adapted | With a tenfold anchor |
|---|---|---|---|
| `standard` | 63, 57, 70 | 46, 47, -51 | 51, 47, -17 |
| `hard` | -253, 15, 44 | | -20, -145, 36 |

So the step was not the cause, and such plants still get the global policy.
`each_of_several_equal_plants_trains_a_policy_of_its_own` is the expected failure.
