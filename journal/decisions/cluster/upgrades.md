# Changing formats and rules in a running cluster

## Problem

Records were positional postcard with one version, and nothing versioned the rules. A new field would stop an old replica,
and a new rule would make two builds apply one entry differently. The state machine is not fsynced, so even a cluster that is
upgraded while stopped applies old entries with the new build. The upgrade test copied the same binary.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Rewrite all records at the first start | An upgraded leader could not send a snapshot to an old follower. |
| A frozen copy of every old struct, with conversions | Duplicates most record types for ten new fields. |
| JSON records | Larger rows in the upload table, no NaN, and an old build ignores unknown fields silently. |
| Write each value in the oldest format that holds it, and switch rules with one log entry | Chosen. No record is rewritten. |

New fields keep their defaults until `Upgrade` is applied, so the old build's digest of commands and records
(`format_version_1_is_unchanged`) passes unchanged. The entry also names the learner version. A new leader passes the
leadership to an old replica while there is one, so the new driver contains no old learner. The price is that the switch cancels the
active run.

## What went wrong

- `skip_serializing_if` on a manifest field kept old hashes, but manifests also travel in postcard responses. Every publication
  of a trained version committed and then failed to decode. All 128 ledger and coordinator tests passed, because the driver retries. A replica's log in
  the first rolling upgrade from the real binary showed it. The ledger's test harness now decodes every response.
- I first wanted a new rejection reason for old agents. Their poll contains their last upload, and they cannot parse an unknown
  reason. They get `malformed` with a detail instead.
- In that same run an old agent's upload was merged, since it still fitted the layout. It is the required evaluator tensor that
  rejects uploads without a `learner_version`.
- With four of five replicas upgraded, a fault campaign (`--upgrade-from`, seed 9111) cut the last old one off, and nothing was
  published until it returned 60 s later. This follows from the missing old learner. Switching without a silent node would end
  the wait, but would let a partition cancel the run and make the upgrade irreversible. The wait is now in docs/guarantees.md.

## Signatures

A manifest is built inside `apply`, on every node. A signature by the authority would have needed a second step, storage in the
agent, and a key that workers lack. Only a restored ledger verifies it, so a keyed hash inside the manifest's text is enough, and old agents
return it unchanged. Whoever holds a backup or a node's disk, and also a site's key, can still forge a version during a restore.

Revocations in manifests would miss those after the last version. Sites therefore keep a separate signed list.

## Ledger version 5: no mixed builds

An upgrade now stops all replicas between two nights, and the support for mixed builds is deleted. A night has that gap anyway, and each new rule
had needed a path for old peers. Old rows and log entries still decode and replay under their rules, since a killed replica has entries that are only in its log.
`tests/operations/test_upgrade.py` opens directories and backups that releases 0.1.0, 0.2.0 and 0.3.0 wrote.

A restore's commands are retired. A replica whose log still has one unapplied stops with an error, so the earlier release must end its restore first.
Key prefix 128 is reserved for the rows of further tasks, and 44 to 47 for batches of uploads. Neither is built.
