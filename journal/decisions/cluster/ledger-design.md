# The ledger's state and formats

## Problem

The ledger must enforce the promises against retried, delayed and invalid commands, and stay quick with a year of history:
15,000 rounds of 120 uploads, or 1.8 million records.

## Decisions

**Two small queues instead of a status index.** A site has at most one waiting and one sealed upload, because a newer
upload supersedes the waiting one on arrival. Recording an upload then touches a fixed number of keys, and a seal touches
one per site. A test counts storage operations, and finds them equal for 10 and 1,000 sites, and after 1 and 300 rounds.

**A linked list instead of an index by site.** Each upload stores the round of its site's previous one. That takes about 3
bytes, where an index would add 1.8 million keys.

**Manifests are stored as the JSON bytes that were hashed.** Rendering them on demand would be smaller, but would tie every
hash to a library's float formatting. The upload list is separate, so a site's download does not grow with the fleet, and
it is compressed. Everything else is postcard behind a version byte. Postcard is positional, so a test pins the bytes.

`cargo bench -p pessimist-ledger --bench history`, one run on one core of a loaded AMD EPYC, with the in-memory store:

| History | Time to record, seal and merge an upload, by third | Keys and values | Export |
|---|---|---|---|
| 120 sites, 15,000 rounds | 10.4, 10.8, 13.0 us | 269 MB | 4.3 s |
| 1,000 sites, 600 rounds | 11.9, 12.2, 11.3 us | 84 MB | 1.2 s |

That is 1.5 ms for a round of 120, so I did not optimize further or measure other encodings.

**Schedules are evaluated outside `apply`.** Two builds can carry different time zone rules, and would diverge. The planner
computes the start, and the ledger starts one run per local date and time. Keying by date alone was the first design. It
would have skipped the night after an operator tried the schedule in the afternoon.

**Numbers after a restore.** Continuing from the highest reported version reuses a number if one site is offline. Always
skipping breaks "no gaps" even when everything is recovered. Skipping by epoch collides when one backup is restored twice.
The ledger continues without a gap when every site has reported, and otherwise skips one number per 10 ms since the backup,
which a later restore of the same backup always exceeds.

**A used enrolment token is remembered.** Otherwise a delayed duplicate of the invitation would make it valid again.

## Does the simulation find bugs?

It found none in the ledger, so I checked that it can. Each change below was made alone in the ledger's source, and run on
300 seeds.

| Change | Seeds that failed | Reported as |
|---|---|---|
| staleness limit 3 | 17 | P2 |
| quorum rounded down | 267 | P5 |
| gate at 2.1% | 94 | P5 |
| no gate in `apply` | 229 | P5 |
| no quorum check on publication | 39 | a panic |
| a finished run leaves one upload waiting | 190 | P3, once P2 |
| one copy is enough | 1 | P3 |
| a site that joins in mid-round counts towards the quorum | 21 | P5 |
| a run's trigger is not recorded | 122 | schedule |

The copy check is barely exercised, because the simulated replicas store f+1 copies whenever they can. A script test covers
it directly. The bugs planted around the ledger are caught in 32 to 100 of 100 seeds. Restores are not simulated; they have
script and property tests.
