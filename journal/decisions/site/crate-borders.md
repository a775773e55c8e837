# The borders of the site's crates

## Problem

`control` and the supervisor decide a plant's setpoints, and are meant not to know the cluster. `cargo tree -e normal` showed that both linked
the ledger and the HTTP client. The supervisor needed four plain types and the time of day. `control` and `report` linked the whole agent, for the
config and the files of the data directory. `control` and `advise --live` each edited a row in their own code before the advisor saw it.

## Decision

| Crate | Holds | Links the ledger or the HTTP client |
|---|---|---|
| `types` | What both a site and the ledger store: hashes, releases, leases, receipts, a site's health | No |
| `site-store` | `site.toml`, the lease, the policy directories, the history and the other files of the data directory | No |
| `supervisor` | `Advisor`, which does no I/O; `JournaledAdvisor`, which adds its files; trials and savings | No |
| `control` | The live step, and its two front ends: a text feed, and the polls of OPC UA or Modbus | No |
| `agent` | Everything that contacts the cluster; import, analysis and training | Yes |

No stored format changed, and no old path is re-exported.

## Options

| Option | Result |
|---|---|
| A Cargo feature for the client in `protocol` | Not built. A workspace build unifies features, so the compiler would not check the border, and the ledger would stay |
| Copies of the ledger's types in `site-store` | Not built. `release.json` and `history.jsonl` hold the API's JSON, so two definitions could drift apart |
| **A leaf crate** | Chosen. It changed the imports of about 230 files. `Release` has fields of later ledger formats, so their serde attributes moved too |
| The supervisor's journaled advisor in `control` | Not built. It would make the journal, its events, the monitors and several fields of `Advisor` public, and each run reads that journal without `control` |
| One loop for the feed and the polls | Not built. A feed blocks on a line and answers every row. A poll has deadlines, and can withdraw a decision within its step |
| **One live step that both loops call** | Chosen. `LiveAdvisor::complete_row` is the only function that edits a row |

## What still differs

- A feed's row reports the previous step's setpoints and reward even if that step had no row, whereas the polls know when they missed it. Each front
  end states which case applies with `PreviousStep`. Treating polls like a feed would have given a reward to steps that they did not observe.
- `SiteConfig::is_enrolled` parsed the certificate's subject with `protocol`. It now accepts any certificate section in `certificate.pem`. A foreign
  one makes the site count as enrolled, so that its policy needs a lease.

## Check

The binaries from before and after ran `advise --live` with a trial on 4,952 rows of a simulated plant, with gaps. 3,554 rows got setpoints. The advice,
the journal, the monitors and the trial's file were identical byte for byte. `control` was checked only by its tests.
