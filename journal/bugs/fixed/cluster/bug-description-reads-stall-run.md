# One site's requests for run descriptions stopped a run

Case: `description-reads-stall-run`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** The reference command kept a scratch file, and a site asked for four unknown runs twice a second. No version was
published in 60 s.

**Cause.** All runs' contexts shared a cache of four entries, and each request evicted one. The active run's context holds the counts
by which the check tells scratch files from inputs. After each eviction the scratch file was an input again, and the step was discarded.

**Fix.** The active run's context has its own cache. Not caching unknown runs would not have been enough, since four finished runs evict it too.
The other caches that a site can fill hold only values that are the same when loaded again.

**Test.** `descriptions_of_other_runs_do_not_reload_the_check_of_the_active_run`.
