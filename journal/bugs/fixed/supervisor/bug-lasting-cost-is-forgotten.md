# A lasting cost that was found got a figure again

Case: `found-lasting-cost-gets-figure-again`. **Found by** a tester of the supervisor.

**Symptom.** `savings` reported a lasting cost on days 30 to 50, and then a saving of 32% for a true 19%.

**Cause.** One threshold decided both ways, and the score stayed near it.

**Fix.** A cost whose score has exceeded 3 remains until the score is below 2.

**Cost.** A false finding withholds the figure for longer. A cost whose score never reaches 3 [is still missed](../../open/bug-noise-hides-lasting-cost.md).

**Test.** `a_probable_cost_remains_until_it_is_no_longer_suspected`.
