# An override omitted a survivor that answered late

**Found by** a developer, when `override_continues_from_a_more_recent_log_that_was_stopped` failed once at a load of 90.

**Symptom.** The override ran on a lagging replica. It began its epoch with an empty replica, although the survivor with an acknowledged command was running.

**Cause.** The founder ended its poll 250 ms after half of the replicas had answered. After a reboot it waits for all of them, but it looked for a more
recent log only in the first of a fence's two polls, and for complete answers only in the second.

**Fix.** Both conditions hold for both polls. A pending epoch that lacks a replica's answer begins only after five polls with full timeouts.

**Wrong guess.** The second cause was found by reading, and fixed first. The new test still failed, which showed the first.

**Test.** `override_waits_for_a_more_recent_log_that_answers_late` fails without either change.

**Cost.** A restore or an override starts 10 s later if a replica's address drops packets, by the timeouts. A survivor that is silent for longer is still omitted.
