# Where and when uploads are scored

## Problem

Scoring a 20 MB upload on 4,096 probes takes about 0.4 core-seconds with AVX-512, so a round of 120 takes 48. Done on the
leader after the seal, all of it would follow the last acknowledgement, and more nodes would not help.

## Design

The leader asks a holder for each upload's scores as soon as the upload is committed. The holder scores at nice 10 and
keeps the result until the next round, so a new leader collects it again without recomputation. Scores are never stored:
any node can recompute them. A request names the reference log's digest and the software version, and a node that differs
refuses, since its probes would differ.

The first version chose the holder with the fewest open requests when the upload arrived. That ignores node speed, and a
long queue looked like a stall, which would have been hedged. Since d207f08 the choice is made when a holder has a free
slot. On twelve machines of uneven speed, nodes then scored between 100 and 350 uploads in nearly equal time (189 to 209
thread-seconds). I did not measure the first version there.

## Last acknowledgement to the round's end

`taskset -c 0-7 python3 benchmarks/coordinator/burst.py`, three runs at commit 72455b5 on a quiet AMD EPYC with AVX2, with
the built-in reference check:

| Networks | Arrival | Seconds |
|---|---|---|
| `default`, 102 kB | over 2 s | 0.14 to 0.22 |
| `wide-critics`: 3 x 1110 critics, default policy | over 15 s | 0.64 to 0.68 |
| `wide-critics` | burst | 8.6 to 9.2 |
| `wide`: 3 x 900 critics and policy | burst | 26.8 to 28.6 |

The last row misses the 3 s target, and spreading the arrivals would remove only the scoring backlog. The rest is the
merge's fit of a global policy of 1.6 million parameters on one thread, and that policy's check.

## From 3 to 12 nodes

1,000 sites sent `wide-critics` uploads from four machines, and each round waited for all of them. Nodes were virtual
machines of 4 cores and uneven speed, on a tunnelled network that uses their cores. One run of four rounds, at d207f08:

| Nodes | Seconds for each round |
|---|---|
| 3 replicas | 123.8, 293.0, 121.7, 215.5 |
| 3 replicas and 9 workers | 25.4, 25.4, 203.2, 24.0 |

A node peaked at 1.4 to 1.5 GB in the first case, and 0.5 to 0.8 GB in the second. The target was a round three times shorter.
The fastest rounds differ by 5.1 times. That exceeds the 4 times more cores, partly because the machines differ, and
because sites sent a tenth of their uploads again to the three overloaded replicas.

In the 203 s round, 999 uploads were acknowledged within 30 s. I suspected three 60 s timeouts of ours in a row, but the
node's histogram showed a single body that took over 65 s and never paused for 60. It was probably TCP on the lossy
tunnel. A real run's straggler policy would not have waited for it. I did not examine the slow rounds on three nodes.

## A night of real agents at 20 MB

120 agents on six such machines trained 3 x 900 networks for a few steps a round, against three replicas, with 1,024
probes. The leader was killed in round 10, after 45 uploads, and restarted 10 s later. The 40 rounds took 419 s, and round
10 took 12.9 s against a median of 10. All 3,094 uploads were resolved, none as lost. Replicas peaked at 607 MB.

## Refused rounds at 20 MB

The benchmark's 20 MB rounds were refused as `below_previous`, so their latency was not that of a publication. To tell the
width from the benchmark's short training, I ran `compare --sites 8 --scale 0.2 --rounds 8 --curve-interval 1` at c80fd53:

| Settings | Cost after round 1 | Round 2 | Round 8 | Refused |
|---|---|---|---|---|
| Default | 119.8 | 113.3 | 107.1 | none |
| Default widths, the benchmark's 20 critic steps | 119.8 | refused | 112.4 | round 2 |
| Critics and policy of 3 x 900, full training | 139.4 | 133.0 | 115.5 | none |

The refusal needs no wide network. A run of a few rounds multiplies its first step by 5, and the benchmark took that step
along barely trained critics of only four distinct sites. Full training alone was not enough for `wide-critics`, whose
round 2 was still refused. With `step_size` at a fifth, round 2 publishes in both wide cases, with the same arithmetic.

Wide networks do learn, but a wide policy starts far behind. The probable cause, which I did not isolate, is that local
policies above 100,000 parameters are not ranked as starting points, which leaves the median of the operators.
