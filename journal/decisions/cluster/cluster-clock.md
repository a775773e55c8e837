# The cluster's clock, and what a node reports

## Problem

A leader whose clock was an hour ahead ended a run at its deadline after 2 minutes. A replica that ran for 3 s a year
ahead stored a certificate from the future. Nothing named the clock. Likewise, every node said `ready` without a quorum,
with full disks, and with failing fsync.

## Clock

| Option | Outcome |
|---|---|
| A replica with a wrong clock refuses to lead | Rejected: followers also stamp uploads and sign certificates, and it may be needed as the leader. |
| Each call site asks for a checked time | Rejected: one missed call brings the fault back. |
| The median of all clocks | Undefined while one of three is down. |
| **The closest majority's median, continued on the monotonic clock** | Chosen. It replaces the time of the whole process, TLS included, so a step changes nothing. |

The first version gave no time unless a majority agreed. With three different clocks it would never have issued a
certificate, so the median of all applies when every voter answers.

A node cannot ask for the time without a certificate that is valid, and after a long shutdown all of them have expired.
Refusing to renew before an agreement would deadlock, and renewing would repeat the fault. It therefore signs a
certificate that covers both its stored validity and its own clock, and keeps it only in memory.

## Health

One function lists a node's problems, and readiness, `status`, `nodes list` and the metrics print that list. On loopback,
in one run each, a cut link was reported after 3.1 s, a lost quorum after 4.0 s, and EIO from every fsync within 0.4 s.
`status` without a quorum took 5.0 s.

## Followers that reach only the leader

With five replicas, such a follower could store only two of an upload's three copies, and waited for connection timeouts.
Refusing at once would send every site to the leader, after its upload had already crossed the site's slow link. A
follower now sends the third copy through any node that reaches the target. One run each, with 20 sites and a check of 1.5 s:

| Seconds a round | Before the partition | During it |
|---|---|---|
| Previous release | 1.6 to 1.7 | 1.8, 25.9, 51.1, 17.7, 9.6, 9.7 |
| With the relay | 1.6 to 2.1 | 1.7, 1.6, 1.9, 1.7, 1.7, 1.8 |
