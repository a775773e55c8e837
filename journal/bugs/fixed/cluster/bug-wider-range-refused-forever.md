# After a wider action range, the gate refused every round

**Found by** a tester of the fix for [changed tasks](bug-new-policy-skips-gate.md), which caused it. It was never released.

**How it showed.** Under a check that charges for actions outside the old range, 13 of 13 rounds in two nights were refused, at every step scale.

**Cause.** Each candidate widened the inherited range by at least 1/256 of the distance, and a stepped action's minimum by a whole step.
So the shortest step did not approach the parent.

**Fix.** The widening falls to 0 at the step scale of two refusals. The first of several rounds does not widen either, since a refusal would also
discard the new sizes that only this round proposes. Both variants of the case now publish 5 of the 13 rounds, and the stepped one improves from -651 to -625.
Rounding a stepped minimum up was not built: on a coarser grid it could exceed the maximum.

**Test.** `inherited_range_is_kept_in_the_first_round_and_after_repeated_refusals`.

**Cost.** A wider range takes effect one round later. While the check rejects it, the rounds that try it are refused, 8 of those 13, and the others take short steps.
