# Assumptions about libraries

## Problem

The promises rest on how openraft, redb, rustls, Parquet and ONNX behave, and a test shows only the cases that its
author thought of. Each assumption below was taken from our code and read against the library's source, at the version
in `Cargo.lock`. Paths are inside the library's `src/`. Repeat the reading when one of them is upgraded.

Six assumptions were wrong.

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

## redb 5.0.1

| Our code assumes | Source | Verdict |
|---|---|---|
| An `Immediate` commit, even an empty one, makes earlier `None` commits durable | `transactions.rs`, `Durability` | Holds as documented |
| A torn commit falls back to the previous one | `transactions.rs`, `set_two_phase_commit` | Holds. A bit flip in the last commit can look the same, so it is an old disk, which recovery handles |
| The integrity check reports damage as an error, not a panic | `db.rs`, `set_check_integrity_on_open` | Holds. It reads the whole file, so a start takes time in proportion to the history |
| A bad header is `InvalidData`, and a short file `UnexpectedEof` | `error.rs`, `file_backend/optimized.rs` | Holds |
| Non-durable commits do not grow the file without bound | `CHANGELOG.md`, 3.0.0 | Holds. They free pages of earlier non-durable commits |

## rustls 0.23.49, rcgen 0.14.12 and axum 0.8.9

| Our code assumes | Source | Verdict |
|---|---|---|
| A site's certificate cannot act as a server | `webpki/verify.rs` | Holds. The verifier requires `serverAuth` and the node name, and only nodes get them |
| A client without a valid certificate is refused | `webpki/client_verifier.rs` | Holds. The default policy denies anonymous clients |
| `send_tls13_tickets = 0` rules out resumption | `server/tls13.rs` | Holds only while `max_tls13_tickets` keeps its default of 0 |
| A certificate is checked against its key when loaded | `crypto/signer.rs`, `from_der` | Holds |
| A signing request's signature is verified | rcgen `csr.rs` | Holds |
| Loading an issuer checks its key against its certificate | rcgen `Issuer::from_ca_cert_pem` | **Wrong.** With another key, a replica would renew its good certificate into one that nobody accepts. `Authority::load` now compares them (`c93159f`) |
| An idle connection is eventually closed | axum `serve/` | **Wrong.** No timer is installed, so a holder of any certificate can keep connections open. TCP keepalive closes only those of dead peers. Not fixed |

## parquet 60.3.0

| Our code assumes | Source | Verdict |
|---|---|---|
| A corrupt page is an error or a panic that we catch | `file/serialized_reader.rs` | **Wrong.** Checksums are read only with the `crc` feature, which is off by default. A flipped bit in a file with checksums was imported as data. The feature is on now |
| The footer cannot force a large allocation | `parquet_thrift.rs` | Holds. List lengths are checked against the remaining bytes |
| A page cannot force a large allocation | `file/serialized_reader.rs` | A page may declare 2 GiB, which is reserved but not touched. The real risk was ours: a 2 MB file of 30 million rows aborted the process under a memory cap. The table now grows with `try_reserve` |
| The default features read common files | `Cargo.toml` | Holds. Files from PyArrow with gzip, Brotli, LZ4, Zstandard, version 2 pages, INT96 and a named time zone gave the same transition count |

## ONNX 1.24 and safetensors 0.8.0

| Our code assumes | Source | Verdict |
|---|---|---|
| The field numbers in `onnx/schema.rs` | `onnx.proto` | All match |
| Opset 17 goes with IR version 8 | `helper.VERSION_TABLE` | Holds |
| `Gemm` defaults to no transposition and factors of 1 | operator schema | Holds |
| Deserializing a safetensors header checks its offsets without overflow | `tensor.rs`, `validate` | Holds |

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

## Wrong guesses

- A restarted leader with a rolled-back log seemed able to reuse log IDs in its old term. This version of openraft
  campaigns anew.
- The blob sweep seemed able to race a retry. It deletes only on ledger facts that cannot become false, and counting a
  copy removes its mark under the same lock.
