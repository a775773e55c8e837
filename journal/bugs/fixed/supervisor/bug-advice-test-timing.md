# The advice test depended on timing

Cases: `tests/test_advice.py`. **Found by** a developer, in 2 of 11 runs under load.

**How it showed.** The trial took another course, and a bound on the saving failed.

**Cause.** Of three sites, a round sometimes sealed two: in 3 of 20 nights, on the builds before and after the change under
suspicion.

**Fix.** The fixture has two sites, whose quorum is both. Its assertions are unchanged.

**Test.** Ten runs under load gave the same log, byte for byte.

**Cost.** None.
