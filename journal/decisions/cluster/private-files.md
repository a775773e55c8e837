# What a bundle leaves out, and what a command can change

## Bundles

**Problem.** The manual's commands put a plant's log, `site.toml` and tokens beside `task.toml`, and a task with a command took every file there.

| Option | Result |
|---|---|
| Include only files that the task lists | Safest, but every existing task with a command would stop working |
| Leave out files with mode 600 | Under umask 077 that is every file |
| Leave out files with a log's extension | A simulator's weather is a CSV file too |
| **Leave out what a config names, and find tokens and keys by their content** | Chosen. The config is read as plain TOML, so a misspelled key elsewhere in it hides nothing |

## Commands

**Problem.** Landlock does not restrict `chmod` and `utimes`, and its rights cover whole subtrees, so nothing in `/dev/shm` can be exempt from deletion.

| Option | Result |
|---|---|
| A seccomp filter for `chmod` | It cannot see the path, and commands change the modes of their own files |
| Another user | The node has no capability to change its user |
| **A user and mount namespace** | Chosen. Everything is read-only but the call's directory and the allowed paths, and `/dev/shm` is a directory of the call |

Only the chosen options were built. A container's default profile forbids user namespaces, and so does AppArmor on Ubuntu 24.04. Refusing commands there would stop working clusters,
so the node tests the support once, warns, and keeps Landlock alone.
