# The task is an immutable object in the ledger

**Problem.** Each node had a mutable task directory, and about 900 lines guessed which copy was current: by the runs' history, by file digests, by counting how often
a file had changed, and by scores. Five bug files stayed open, because a log looks like an input, and an outdated node like an updated one. Operators found
that a plain `runs start` returned to the directories' older task and released it, and that a second task replaced the first one's policy. A reference command could read the
authority's key.

**Invariant.** A score is a function of a bundle's hash and a model's hash, and counts only if a majority of the replicas reproduces it.

## Design

| Part | Choice | Rejected, and why |
|---|---|---|
| Storage | A deterministic tar archive, in the table of models, so that repair and backups need no new code. The ledger holds the text, which is all that sites fetch | Files in log entries: an entry is limited to about 1 MiB |
| Default task | `tasks activate`, `schedule set --task`, or a release from a run that started after the last activation. The ledger inserts it when it applies `StartRun` | Activating at the start of every run: a cancelled experiment would change the night's task |
| A second name | Refused while a release stands | A release for each name, which needs rosters and version chains for each name. It is the next step |
| Changed scores | A version keeps its published score. Another score of the latest version, under a new check or after an activation, gives an `initial` version with the same model | New baselines without a record, as before: a simulator that had lost its data then released a worse policy |
| Majority | Followers score the candidate while the leader scores the parent again, so a published round takes two calls in series, as before | Followers that also score the parent. The leader's reproduction and their agreement on the candidate already cover each case of a changed simulator |
| Tolerance | 0.2% between machines, and 1e-6 on one. The candidate must also pass against the leader's own new score of the parent | 2%, as before, which is the whole gate. The 0.2% is a guess: no second processor was available |
| Sandbox | Landlock with a list of readable paths | Denying only the node's own directories: with several nodes on one machine, each could read the others' keys |
| Who may run code | A new command needs a keyed hash of its archive under the authority's key, whose holder could already impersonate a replica | The operator's key alone, which until now could run nothing on a node. The root's signature: the root should stay offline, and commands change often |
| Upgrade | The leader imports the directory that a majority has, with the released policy's text, or that of a later schedule | Requiring all replicas: one dead replica would stop the first night. The last run's text: a tester's cancelled experiment became the active task |

Landlock grants only whole subtrees. To deny a directory under an allowed one, its ancestors get every right but reading files, and their other entries get rules of their own.
The rules are applied between `fork` and `exec`. A helper thread would have been simpler, but it shares the child's domain, and the child could then read the node's memory through it.
The command's output is read through descriptors, because it could replace the path with a link to a key.

The copies for calls are in `data_directory/checks`, whose disk the node already probes. That replaced the probe for a hung task directory or `TMPDIR`.

## Costs

- Every replica runs the command once for each candidate, and a refused candidate now also costs the call for its parent.
- Noisy commands, which used to work by luck, are refused.
- A command cannot keep a cache in its directory, read `sites/`, or have over 256 MiB beside it.
- A new start forgets which version was the best, but the release is compared as before.

My first version made every new check ID a new start. The upgrade tests then showed a needless one at every upgrade, and a note beside the script would have caused one too.
If the new check reproduces the previous version's score, the chain now continues, and the best and the released version are scored again.

## Not built

- Several tasks at once. `find_name_conflict`'s refusal is the only place that assumes one release, besides the ledger's unprefixed tables.
- `tasks propose` looks up the command's program and interpreter, but does not run it. A missing library or a path that the sandbox denies shows only when a run starts.
- An agent checks proposals only between runs, and reads `site.toml` only at its start.
- `sandbox.allowed_paths` grants writing too. A list of read-only paths would be tighter.
- The handlers for a replaced check and for `has_false_evaluators` remain in the ledger, because entries of version 4 must replay.
