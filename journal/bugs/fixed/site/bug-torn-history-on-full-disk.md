# A torn history on a full disk stopped the agent (full-disk-and-torn-history-stop-agent)

Found by a tester of the unreleased 0.3.0.

**Symptom.** The agent exited, and a withdrawn policy stayed installed.

**Cause.** The new copy of the history's incomplete end needed space.

**Fix.** A partial last line is truncated even if the copy fails. Complete lines after zeros still require the copy.

**Test.** `only_complete_lines_require_a_copy_of_the_remainder`.

**Cost.** None.
