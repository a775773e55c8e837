# A signed chain of decisions, and one `recover` command

Release 0.3.0 restored each kind of decision through its own route, and ordered histories by clocks. Each new kind needed new rules, and
a cluster on old disks went unnoticed.

## Decision

- **The ledger records the chain itself.** Every write to a decision table becomes a row of a hash-chained record, so a new table needs only
  its prefix in `is_decision_key`. A recovery replays rows, not commands. The first record is a checkpoint of the earlier formats' tables.
- **The roster is outside the records.** Each entry goes to its own site and 16 witnesses, and the head has an XOR digest of all. A site's storage and
  download therefore do not depend on the number of sites. If half of the sites report at random, an entry is missing with probability 2^-17.
- **TLS is the fence.** The root signs a new authority for each epoch, and a site that has reported accepts no earlier one. That replaced
  the replicas' rules of succession and `service-intervals`. The cost: a recovery needs `root`, and all replicas get new credentials.
- **The highest (generation, length) wins.** Other chains add only restrictions, and none from a generation that a rotation replaced.
- **Numbers continue only if nothing can be missing.** Otherwise they skip to epoch x 10^6. Epochs of release 0.3.0 are Unix times, so a larger
  stride would exceed 2^53.
- **Backups are encrypted with HPKE** for a public key in the root certificate. A replica can write a backup, but not read one.

- **A site that no report named begins the recovery again,** while its end is the last record. That record is taken back, and its rows enter the next end. A waiting period
  would cover no offline site. Neither the model below nor the seeded simulation reaches this step; the ledger's tests and a cluster test do.
- **A rotation names the last decision,** and its predecessor's certificates count only for keys that the ledger or another site knows.

## Evidence

`pessimist-cluster-sim chain` explores three sites exhaustively. It found a flaw in the first design, in 13 steps: sites trained before they had stored the epoch's
first record, and a second recovery used the version number again. The agent now stores it first.

| Versions / recoveries | Options | States without a violation |
|---|---|---:|
| 2 / 2 | `--outdated-root` | 1,326,173 |
| 1 / 2 | `--lying-site` | 1,856,137 |
| 1 / 2 | `--enrolled 2 --roster-changes 1` | 698,795 |
| 1 / 2 | `--roster-changes 1` | 1,272,381 |
| 1 / 1 | `--roster-changes 1 --lying-site` | 392,094 |
| 1 / 3 | | 2,939,394 |

Each of the eight weakened rules (`--flaw`) leads to a violation. The tests check seven; `early-round` needs 2 / 2.
Two configurations violate a property, and docs/guarantees.md excludes them: 1 / 1 with `--enrolled 1 --roster-changes 2`, and 0 / 2 with
`--lying-site --outdated-root`.

## Rejected

- Enrolments as records at every site: a site's storage grows with the fleet.
- The root in each backup under a passphrase: the replica that writes the backup would hold it.
- The `age` crate: 85 dependencies, against 20 for `hpke`.

## Open

- Operators keep no copy of the chain, and a new site downloads all of it.
- Before a rotation, a thief who poses as the cluster can change a site's addresses and its latest version.
- Upload records and task files are not in the chain. They need an archive.
