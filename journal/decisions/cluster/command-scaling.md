# The time of a node's removal

## Problem

`benchmarks/scaling/run.py` times every command at ten times the usual size. In one run, `nodes remove` grew from 0.08 to
1.5 s with ten times the rounds, which was the only growth above tenfold.

## Causes

The 1.5 s did not repeat: the same benchmark gave 0.21 and 0.25 s at `6cf6f6e`. Adding and removing several nodes on a
history of 400 rounds of 120 sites showed two delays.

1. **The removed node handled its own removal.** The client ranks nodes by a hash of their addresses, so this depended on
   the port. After the commit, that node checked the copies again. Its read barrier waited for an entry that it would never
   receive, until its membership check noticed the removal. It now skips that check, which could only fail. The leader's
   periodic repair covers this case, as it did before.
2. **A scrub synced the directory once for each version**, and a removal makes every voter scrub twice. The directory is
   now synced at the start, and afterwards only while a file is between its rename and its own sync.

Seconds for `nodes remove`, as the range of three runs on 8 shared cores. The first row has both changes, and the others
are affected only by the second. The busy disk had another process that wrote and synced 20 MiB in a loop.

| Handled by | `6cf6f6e` | With the changes of `d2b5b51` |
|---|---|---|
| The removed node | 1.91-2.10 | 0.10-0.13 |
| Another node | 0.25-0.33 | 0.08-0.13 |
| Another node, with a busy disk | 0.48-0.59 | 0.16-0.19 |

`nodes add` takes about a second with that history. It copies a 59 MB state and 400 models, and grows less than tenfold.

## Wrong guesses

- The first cause seemed to explain the 1.5 s, but the client asks `run.py`'s node last. The second cause on a busy disk is
  the remaining candidate, and was not confirmed. `run.py` now also sends a removal to the removed node.
- At `ac5d08b`, a run that shared its 4 cores with a second one showed `local`, `compare`, `check-log` and `advise` growing
  12 to 16 times. Alone on 8 cores, they grew 8.6 to 9.8 times. One run on busy cores cannot tell these apart.

## The plant's page

`run.py` now also times a plant's commands, on up to two years of log with 60 days of trial, and on ten times both. The
trial replays logged rows, so its advice is not followed. One run each at `9707ccc`, on three cores of a busy machine:

| Seconds | Usual | Ten times |
|---|---|---|
| `init` | 0.71 | 4.5 |
| `check-log` | 1.3 | 3.0 |
| `advise` | 0.50 | 3.5 |
| `advise --live` with a trial | 5.2 | 40 |
| `savings` | 0.33 | 2.8 |
| The plant's page | 0.71 | 6.4 |
| `control`, one step, with the Python Modbus server | 0.018 | 0.011 |
| `policy`, each subcommand | under 0.07 | under 0.05 |

Nothing grew more than tenfold. With 1,200 sites, every operator's command, page and endpoint took under 0.3 s, except
`nodes resume-without`, which takes 3.4 s at either size. The group `fleet` and the size `10x-rounds` were not measured again.

The page had the worst gap: it copied the log and computed its features again for each of the eight points of the savings
chart. `5bf181e` computes them once: 4.9 s (release build) became 2.9 s (dev build), one run each. Earlier points now take
their spline knots from the whole log. The last point is still exactly what `savings` prints.

`advise --live` looked worst, but it is 0.23 ms for a row that arrives every five minutes. Its profile is the refit and
the saved state after each block, so it is unchanged.
