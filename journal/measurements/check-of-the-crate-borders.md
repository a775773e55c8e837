# The new crate borders and the shorter manual, checked on the binary

## Question

The commits after 789d72d7 moved code between [crates](../decisions/site/crate-borders.md), split the coordinator's state, and renamed many types and fields. They were meant to change
no behaviour but one: a cluster refuses research settings. The manual also lost almost half of its words. Did a condition, a stored name or a necessary step get lost?
The check compared a binary of 789d72d7 with a later one, and was done by someone who wrote none of these commits.

## What agreed

| Check | Result |
|---|---|
| `local`, 3 sites, 4 rounds | `policy.onnx` and one site's `shared.onnx` are identical byte for byte. That site's policy differs only in its manifest's hash, which covers the time |
| `control` over Modbus, in control and in advice mode: 700 steps each, with violations, failed reads, a cleared `enable`, gaps and restarts | No recorded row differs; 517 of each 700 had the status `ok` or `limited`. The journal, the monitors and the trial's file are identical |
| A cluster and three sites that the old binary created, continued by the new one | Runs, both audits and two recoveries succeed. The old binary then still opens and audits the data |
| 18 commands with `--json`, and the JSON files of `local` | No key was removed |
| Metrics, `--help` and `openapi.json` | Nothing was removed. `--min-grace`, `demo --seed` and `missing_blob` are new |
| Every type that derives a serde or clap trait, compared as text | No variant moved. Each renamed field that users or disks see has a `serde(rename)`, or is in a positional format |
| `runs start`, an experiment and `schedule set` with research settings, also as a JSON array or with a repeated key | Refused. `local --method fedavg` still runs |

The diffs of the upload type, the coordinator's state and the download errors were read for lost conditions and reordered writes, and have none. No fault was injected for them.

## What was wrong

| Find | Fix |
|---|---|
| `is_enrolled` read only the first PEM section, whereas the agent reads the first certificate. With the key before the certificate, the agent ran, but a site without `state.json` and `history.jsonl` needed no lease. The old binary required one | Both use one decoder |
| A stored schedule keeps `method = fedavg`, as the changelog says, and its run released a version. Neither `status` nor `schedule show` printed the settings, so the upgrade step could be followed only with `--json` | Both print them |
| After a recovery, `releases resume` ended only the first task's hold. `releases withdraw` also applies to one task | The manual says so |
| `archive attach file://...` fails unless the directory exists | The manual says to create it |
| The first example of `local.md` wrote 120 sites and 707 MB of logs | It has 12 sites with shorter logs. Their night took 63 s on 4 cores, with 1.7 GB resident after 25 s |

These limits were in the manual of 128a7247, and were restored: the bounds on `control.clock`, the wait for `state.json`, that `PESSIMIST_CLOCK=feed` does not sync the journal, that a backup lacks pending uploads,
that `--force` still waits for every replica, that a task's links are followed, that outdated sites count toward the quorum, and what read-only credentials need after a lost disk.

A second pass compared the guarantees, the pages on recovery and security, and the changelog's upgrade steps. No promise and no numbered upgrade step was missing. It restored that the assumptions for restarts
also apply while the archive is behind, that an upgraded cluster's backups are unencrypted before its first rotation, and a few conditions of a recovery. These sentences come from the earlier manual, and were not tested again.

## Not checked

`control` ran against no OPC UA server: the manual's OPC UA examples were only loaded. The demo, the packages, the systemd units, an S3 archive, `recover --force` and `--abandon` were not run.
