# A late data disk and a gap in the rows ended a fallback

Case: `late-mount-gap-ends-fallback`. **Found by** a tester of the site's programs. Release 0.2.0 continued no fallback across a gap.

**Symptom.** After a violation, a reboot with a clock an hour ahead, and a disk that was mounted after the first step, the policy acted in the fallback's
last 10 steps.

**Cause.** A new row moves a running fallback across the gap before it. A state that was [merged](bug-late-mount-erases-trial-state.md) after that row kept its
fallbacks at their old times.

**Fix.** The process counts its steps. The merge deducts those from a stored fallback and moves the rest to the latest step. Of two fallbacks with the same
start, the merge keeps the longer.

**Test.** `late_mount_continues_a_fallback_across_a_gap`.

**Cost.** An earlier copy with a running fallback, restored within the first 12 steps of a process, repeats the rest of that fallback.
