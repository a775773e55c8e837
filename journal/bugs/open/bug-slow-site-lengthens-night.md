# One slow site makes the night several times as long (open)

**Known issue (stalls and crashes).** A very slow site can make a night several times as long. `--straggler-cap` bounds each
round's wait.

K23, found by a tester of release 0.2.0.

- **Symptom:** with one of 120 sites on 1/27 of a core, a night took 151 s instead of 43 s.
- **Cause:** rounds are paced so that every live site is merged in a third of them, and an upload is usable for only three rounds.
- **State:** 0.3.0 shortens a late site's training and prepares it while idle (straggler-policy.md, "Fitting the site to
  the fleet"). In the simulation, three slow sites still make the night last 265 s instead of 103 s.
- **Why it is open:** the variants in that journal that wait less merge the slow site too rarely. In the test's night, one slow
  site prepares for 93 s, and needs 6.7 s of transfers for each of the 14 merges that are a third of the rounds. That is 186 s of the
  206 s that the test allows, before any training or waiting. So no pace meets both targets unless that site trains under 5% of its steps.
- **Failed attempt:** with no pace for first cycles the night lasts 130 s, but the slowest site is merged in 5% of the rounds.
- **Test:** `few_slow_sites_at_most_double_the_night`, expected to fail.
