# A site's traffic

## Problem

A building on a metered link should need at most 1 MB a night, which is 33 kB in each of 30 rounds. An upload had 44 to 54 kB, and a model 24 kB.

## What changes between rounds

Consecutive uploads of one building, and consecutive models:

| Part | Bytes | Change | Bytes after DEFLATE of the XOR, by byte plane |
|---|---|---|---|
| Behavior model, behavior critic, origin, evaluator, logged states | 26,300 | none | |
| Critic | 9,990 | 15 to 29% of its standard deviation | 8,400 to 8,800 |
| Visited states | 3,520 | drawn again | 2,950 |
| The model's two policies | 19,972 | small | 14,900 |

DEFLATE alone shrinks an upload by 16%, and a policy by 7%.

## Decision

A lossless patch against the previous file, in the transport only. The ledger, the hashes, the copies and the learner see whole files, so no promise depends on it.
A node without the base answers `not_found`, and the site sends the whole file. A model's patch reveals its base, so the base must be a version that every site may download.
A poll's reply is compressed.

Not built: quantized differences, which change what is learned, and uploads that refer to the tensors of earlier ones, which would make an upload depend on a deleted file.

## Results

`python3 -m benchmarks.scaling.city traffic`: one of four real agents, 30 rounds, seed 3, one run each on a busy machine. The bytes are those of TLS in both directions during the run.
They omit the headers of TCP and IP, the release's download, and the polls between runs.

| Build | Link | Night, s | Uploads; merged | kB | kB for each upload |
|---|---|---|---|---|---|
| `f2dfc6be` | fast | 45 | 23; 11 | 1,625 | 71 |
| Patches | fast | 45 | 27; 26 | **1,043** | 39 |
| `f2dfc6be` | 50 kbit/s | 47 | 1; 1 | 261 | |
| Patches | 50 kbit/s | 58 | 2; 2 | 336 | |

All 30 uploads would take about 1.15 MB. The rest is the learner's: the model has a second policy of 10 kB, and the visited states are F32.
