# Assumptions about libraries

## Problem

The promises rest on how openraft, redb, rustls, Parquet and ONNX behave, and a test shows only the cases that its
author thought of. Each assumption below was taken from our code and read against the library's source, at the version
in `Cargo.lock`. Paths are inside the library's `src/`. Repeat the reading when one of them is upgraded.

The first reading found six wrong assumptions. A second one, marked (2), covered the code that was added since, up to
`8ba2ba1`, and found four more. It also imported 20 Parquet encodings of one log and compared their times and rewards.

A third one covered the plant connection, the archive formats and the change to ring. Its sections are marked (3). The
OPC UA and Modbus specifications were not at hand, so those rows rest on the libraries' source and on experiments against
asyncua and pymodbus. No vendor's controller was tried.

## openraft 0.10.2

| Our code assumes | Source | Verdict |
|---|---|---|
| Refusing vote requests in the network layer keeps a fenced node from leading | `engine/engine_impl.rs`, `do_elect` | **Wrong.** The only voter of a stored membership wins without a request. A disk from just after a restore could start a second history. Elections are now off until the log reaches the fence (`030c92f`) |
| `enable_elect` covers every automatic election | `config/config.rs` | `enable_leader_restore` campaigns regardless, so the fence sets both |
| A restarted leader does not resume its old term, even with a shorter log | `engine/engine_impl.rs`, `startup` | Holds. The vote is demoted, and the node campaigns in a higher term |
| A truncation need not wait for the disk, since the log's writes are ordered | `storage/helper.rs` | **Wrong.** The ledger is another file, and a snapshot or an applied entry can become durable first. After a power loss the node would report "inverted log order" and discard a healthy disk. Truncation now waits (`030c92f`) |
| The live ledger can serve as the current snapshot | `engine/handler/following_handler/mod.rs` | **Wrong in one race.** A deposed leader could send a later leader's entry under its old vote, which fails an assertion on the follower. The sender now checks (`030c92f`) |
| A purge may be lost, and the ledger may be ahead of the log | `storage/helper.rs` | Holds. The start purges up to the applied entry |
| Applying needs no fsync and no `save_committed` | `storage/v2/raft_log_storage.rs` | Holds if no read is served before a read barrier, which `has_caught_up` ensures |
| `append` may return before the fsync, and votes and entries share one order | same | Holds. One queue writes both |
| `limited_get_log_entries` may return a prefix | `replication/stream_state.rs` | Holds. It must not be empty, and ours always takes the first entry |
| `ReadIndex` never relies on the lease, so skipping the lease is safe | `raft/linearizable_read/` | Holds. The permitted age of an acknowledgement is zero |
| `allow_log_reversion` adds no safety of its own | `config/config.rs` | Holds. The fence provides it |
| Raft can be shut down and started again in one process, to change its timeouts (2) | `raft/mod.rs`, `try_shutdown` | Holds, but not through `shutdown`, which joins only the core task. The other tasks keep the storage open, and redb's file lock makes the new instance wait for them |
| The lease is `election_timeout_max`, and the scaled probe interval stays valid (2) | `engine/engine_config.rs`, `config/config.rs` | Holds, with no margin: the interval must be at least twice that timeout |
| A restart for new timeouts costs no safety (2) | `engine/engine_impl.rs`, `startup` | Holds. It costs time: a restarted follower grants its old leader a full new lease |
| The log is not purged before a received snapshot is durable (2) | `engine/command.rs`, `condition` | Holds. `PurgeLog` waits for the snapshot, and `install_snapshot` returns after the directory's fsync |
| `SetNodes` is safe for a change of address (2) | `docs/cluster_control/dynamic-membership.md` | Holds for us. The documented split brain needs another node to answer at the new address, and every call names its target's ID |
| `change_membership_if` guards both entries of a joint change (2) | `raft/api/management.rs` | Holds. The second has the first's log ID as its precondition. The caller's future sends it, so a cancelled call leaves the joint state, which `watch_membership` completes |
| A transfer request that a follower makes up skips the other voters' leases (2) | `engine/engine_impl.rs`, `authorized_transfer` | Holds for voters that still have the stopped leader's vote |

## redb 5.0.1

| Our code assumes | Source | Verdict |
|---|---|---|
| An `Immediate` commit, even an empty one, makes earlier `None` commits durable | `transactions.rs`, `Durability` | Holds as documented |
| A torn commit falls back to the previous one | `transactions.rs`, `set_two_phase_commit` | Holds. A bit flip in the last commit can look the same, so it is an old disk, which recovery handles |
| The integrity check reports damage as an error, not a panic | `db.rs`, `set_check_integrity_on_open` | Holds. It reads the whole file, so a start takes time in proportion to the history |
| A bad header is `InvalidData`, and a short file `UnexpectedEof` | `error.rs`, `file_backend/optimized.rs` | Holds |
| Non-durable commits do not grow the file without bound | `CHANGELOG.md`, 3.0.0 | Holds. They free pages of earlier non-durable commits |
| Every damaged header is `Corrupted`, and nothing else is (2) | `tree_store/page_store/header.rs`, `from_bytes` | **Wrong both ways**, since the format byte is read before the checksum. Flipped from 3 to 1 or 2 it is `UpgradeRequired`, and the node stays failed until its Raft state is deleted. A newer format is `Corrupted`, so a downgrade across a format change would move each replica's state aside. Not fixed: the two cannot be told apart, and the version is pinned |
| What a killed process wrote but did not sync is durable once it is read back (2) | `db.rs`, `Database::new` | Holds. An open with the integrity check ends with a durable commit |
| A read transaction needs its `Database` (2) | `db.rs`, "Close semantics" | Holds, and `LedgerView` keeps it. A backup in progress therefore delays a restart of Raft |

## rustls 0.23.49, rcgen 0.14.12 and the HTTP stack

| Our code assumes | Source | Verdict |
|---|---|---|
| A site's certificate cannot act as a server | `webpki/verify.rs` | Holds. The verifier requires `serverAuth` and the node name, and only nodes get them |
| A client without a valid certificate is refused | `webpki/client_verifier.rs` | Holds. The default policy denies anonymous clients |
| `send_tls13_tickets = 0` rules out resumption | `server/tls13.rs` | Holds only while `max_tls13_tickets` keeps its default of 0 |
| A certificate is checked against its key when loaded | `crypto/signer.rs`, `from_der` | Holds |
| A signing request's signature is verified | rcgen `csr.rs` | Holds |
| Loading an issuer checks its key against its certificate | rcgen `Issuer::from_ca_cert_pem` | **Wrong.** With another key, a replica would renew its good certificate into one that nobody accepts. `Authority::load` now compares them (`c93159f`) |
| An idle connection is eventually closed | axum `serve/` | **Wrong.** No timer is installed, so a holder of any certificate can keep connections open. TCP keepalive closes only those of dead peers. The API now uses hyper directly, with timers |
| `header_read_timeout` also closes an idle connection, and clients close theirs first (2) | hyper `proto/h1/conn.rs`, reqwest `async_impl/client.rs` | Holds. The timer starts when hyper begins to wait for a request, and reqwest's default is 90 s against our 120 s |
| `RequestBodyTimeout` bounds a stall, not the whole upload (2) | tower-http `timeout/body.rs` | Holds. Each frame resets it. It is checked before the data, so a replica that was paused for 60 s fails its uploads, which resume |

## parquet 60.3.0

| Our code assumes | Source | Verdict |
|---|---|---|
| A corrupt page is an error or a panic that we catch | `file/serialized_reader.rs` | **Wrong.** Checksums are read only with the `crc` feature, which is off by default. A flipped bit in a file with checksums was imported as data. The feature is on now |
| The footer cannot force a large allocation | `parquet_thrift.rs` | Holds. List lengths are checked against the remaining bytes |
| A page cannot force a large allocation | `file/serialized_reader.rs` | A page may declare 2 GiB, which is reserved but not touched. The real risk was ours: a 2 MB file of 30 million rows aborted the process under a memory cap. The table now grows with `try_reserve` |
| The default features read common files | `Cargo.toml` | Holds. Files from PyArrow with gzip, Brotli, LZ4, Zstandard, version 2 pages, INT96 and a named time zone gave the same transition count |
| A timestamp column without a zone holds local times (2) | `arrow/schema/primitive.rs` | **Wrong for Spark.** It writes UTC as INT96, which never has a zone. With `time_zone = "Europe/Berlin"` every row of such a file moved by an hour, with the same transition count, so the first reading missed it. Files with Spark's metadata are now read as UTC (`4623e85`). Hive also writes UTC, and is not recognized |
| Arrow can format any timestamp (2) | arrow-array `timezone.rs` | **Wrong.** It refuses a named zone, even `UTC`, in our build without `chrono-tz`. One null timestamp refused the file as "0 (out of range)". Zones are now replaced by `+00:00` on reading (`4623e85`) |
| A projection gives columns in file order, and casts keep values (2) | by experiment | Holds for reversed and nested columns, decimals, half floats, byte-stream split, durations, and separate dates and times |

## ONNX 1.24 and safetensors 0.8.0

| Our code assumes | Source | Verdict |
|---|---|---|
| The field numbers in `onnx/schema.rs` | `onnx.proto` | All match |
| Opset 17 goes with IR version 8 | `helper.VERSION_TABLE` | Holds |
| `Gemm` defaults to no transposition and factors of 1 | operator schema | Holds |
| The final `Max` and `Min` keep every action within its limits (2) | ONNX Runtime 1.32, by experiment | **Wrong for a NaN or infinite observation**, which gives NaN. That is better than a plausible setpoint, so only the documentation changed. An input of 1e30 stays within the limits |
| A policy of a new task passes `onnx.checker` with `full_check`, and takes an empty batch (2) | by experiment | Holds |
| Deserializing a safetensors header checks its offsets without overflow | `tensor.rs`, `validate` | Holds |

## async-opcua 0.19.0 and tokio-modbus 0.17.0 (3)

[plant-connection.md](../site/plant-connection.md) has the author's own reading.

| Our code assumes | Source | Verdict |
|---|---|---|
| A server's certificate field holds one certificate | crypto `x509.rs`, `from_byte_string` | **Wrong.** A server may append its issuers, and the parser refuses trailing bytes. The secure channel and CreateSession use the same parser, so only a change to the library can accept a chain. The error now names the cause and the remedy |
| With `verify_server_certs(false)` the pinned key is still proved | client `session/services/session.rs`, crypto `certificate_store.rs` | Holds. The signature and the key length are checked regardless. Expiry is not, which suits a pinned certificate |
| Two node IDs name one node only if they are equal | types `node_id` | **Wrong.** `ns=2;s=X` and `nsu=URI;s=X` passed the overlap check, so an output could be the plant's own setpoint. Mixed forms with one identifier are now refused |
| The client's certificate has the key usages and identifiers that servers check | crypto `x509.rs`, `create_from_pkey` | Holds. It is valid only from its creation, so a server whose clock is behind may refuse it until then |
| `is_good` excludes uncertain values | types `status_code.rs` | Holds. It includes `GoodLocalOverride`, so only the frozen-sensor rule detects a forced value |
| `call` matches a response to its request | `service/tcp.rs` | Holds for the header and the function code. A write's echoed address and value are not compared |
| An integer tag can follow any ramp | by experiment | **Wrong.** With a ramp below one count per step, such as 10 K/h at five minutes in whole degrees, only the current value is allowed. The setpoint froze with `active` at 1. Control now returns to the plant |
| A bound divided by a tag's scale is within 1e-9 of its count | by calculation | **Wrong.** Bounds pass through `f32`, so a bound of 80.1 allowed only 80.0. The tolerance now follows `f32` |
| A controller's Unix time is UTC | by experiment | **Wrong** for one that keeps local time. It was accepted, and shifted `hour_of_day` and the recorded rows. The two clocks must now agree within 10 minutes |

## calamine 0.41.0, zip 9.10.1, flate2 1.2.0, csv-core 0.1.13 and oem_cp 2.1.2 (3)

| Our code assumes | Source | Verdict |
|---|---|---|
| A cell's stored number is the one that it displays | calamine `xlsx/cells_reader.rs` | **Wrong.** With the format `0.000 "MW"`, 1 MW was imported as 1 kW, and with `0%`, 42% as 0.42%. The format's unit now counts like a unit in a text cell |
| Dates follow the workbook's epoch, and rounding carries over midnight | calamine `datatype.rs`, by experiment | Holds for 1904 workbooks, and for times 0.2 ms before a step |
| A time cell is a date or a time of day | by experiment | Wrong for elapsed times (`[h]:mm`). Such a log has no dates, and its first day is reported as damaged rows |
| A zip member's checksum is verified | zip `crc32.rs`, by experiment | Holds at the member's end. Import then discards its rows |
| Only a workbook has `[Content_Types].xml` | by experiment | Wrong for other Open Packaging archives. They are skipped and named |
| gzip members may be concatenated, and truncation or a wrong checksum is an error | by experiment | Holds. Zero padding after the last member is an error too, so that file is skipped and named |
| The CSV parser reports no errors, so our own rules must find damage | csv-core `reader.rs` | Holds |
| An undefined byte of a DOS code page becomes U+FFFD | oem_cp `string.rs` | Holds. Most code pages define every byte, so a wrong `encoding` cannot be detected there |

## ring 0.17.14 and x509-parser 0.18.1 (3)

| Our code assumes | Source | Verdict |
|---|---|---|
| Keys that aws-lc wrote load under ring | rcgen `key_pair.rs` | Holds for PKCS #8, the only form that rcgen accepts with ring. The upgrade test loads such keys |
| Old and new builds share a key exchange | rustls `crypto/ring/mod.rs` | Holds: P-384, X25519 and P-256. rustls has deprecated this provider, since it has no post-quantum group |
| `verify_signature` checks a successor authority with the given key | x509-parser `certificate.rs` | Holds. It checks neither validity nor the CA flag, and `descends_from` checks the flag itself |

## Found on the way (3)

- A constraint that was violated between two steps returned control, but started no fallback period, and the trial never
  saw it. If the plant's controller ended it within the step, the policy could repeat it on every step.
- After a pause of the process, the heartbeat resumed with `active` still at 1.
- `control` wrote the shared policy's setpoints, which have no veto or trust region.
- A bad reading was recorded as an empty cell, which `hold_seconds` filled: 5 transitions instead of 3.
- An offset of 9 degF for a task in `degC` was imported as -12.8 instead of 5.
- A withdrawal waited for the agent's import and training.
- A later task could make a price in `[constants]` an observation, whose mean is uploaded.

## Found on the way

- One site could put its own policy on every plant during a restore, by handing back a forged manifest and reporting it
  as released. A restore now releases nothing (`030c92f`).
- An upload that was committed during a node's removal could keep that node as a holder. The copies are now confirmed
  again afterwards (`030c92f`).
- The node name `a?b` reached the route of node `a`, and a site could resume another run's state after a restore
  reused the run's number (`c93159f`).
- The search for a CSV header normalized every name once for each tag, on up to 100 lines of 1 MiB. A file without line
  ends had not been refused after 20 s. The search now reads 1 MiB in total, and `benchmarks/scaling/limits.py` times it.
- A log that was given in place of the task file was read whole, and aborted the process under a memory cap.
- A meter reset in a `next(meter) - meter` reward was imported without a warning. On a simulated aeration task with 8
  sites, resets in the logs of three good operators and one other cut the gain over the best operator from 4.3% to 1.8%
  (one night of 15 rounds each, scored on three new seeds). Import now warns (`4623e85`), and `docs/tasks.md` shows how a
  range on the difference drops the step, as it did in the 4.3% run.

## Wrong guesses

- A restarted leader with a rolled-back log seemed able to reuse log IDs in its old term. This version of openraft
  campaigns anew.
- The blob sweep seemed able to race a retry. It deletes only on ledger facts that cannot become false, and counting a
  copy removes its mark under the same lock.
