# Another time zone at the server stored each row twice

Case: `server-time-zone-duplicates-rows`. **Found by** a tester of the site's programs.

**Symptom.** After a change of PostgreSQL's `timezone`, a correction conflicted with the stored copy of its row, and import refused the log.

**Cause.** The merge compared times as text.

**Fix.** A stored time with an offset first takes the response's text for the same instant. Printing UTC instead would have doubled the rows that are already stored, and would not cover a command.

**Test.** `test_correction_applies_after_a_change_of_the_servers_time_zone`.
