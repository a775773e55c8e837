# A site's holds, a command's output and a viewer's downloads had no bound

**Found by** testers of the core and the guards of 0.4.0, as leads, and by reading the code. Only the first two were seen.

| Fault | Fix | Test |
|---|---|---|
| Each poll with a higher `hold.sequence` was a decision that every site stores. 5,000 took 26 s | A node accepts 60 changes of a site's hold, and then one a minute. The next poll repeats a change that was not stored | `each_site_has_its_own_rate_of_hold_changes` |
| A reference command's output filled the disk until its timeout | Only the last MiB of each stream keeps its space | `output_of_a_running_command_does_not_fill_the_disk` |
| Each download of a task's archive took its own copy of up to 256 MiB | It passes the read queue, so a key has at most four | None of its own |

**Cost.** The cluster learns of a site's 61st change within an hour up to a minute late.
