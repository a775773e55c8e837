# Enrolment, renewal and revocation

## Problem

A plant engineer has an hour and an outbound-only firewall. The private key must stay at the plant, every connection
must be mutual TLS, renewal must need no restart, and a revoked site must be refused at once by every node. Nothing here
is on a critical path, so the options were compared by their failure modes and not measured.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| How does a site without a certificate connect? | A second port or optional client authentication, which exposes the HTTP parser to anyone | The token holds a short-lived certificate that can only enrol. It is 2.5 kB, so it travels as a file |
| How is a site revoked? | Revocation lists, which need distribution and do not end open connections | The ledger pins the hash of the site's key, and each request is checked against it |
| Does renewal change the key? | A new key: two files to swap atomically, and a lost reply to recover from | The same key is signed again, so renewal replaces one file and any retry is harmless |
| Which name does a client verify? | The dialled host, which breaks behind port forwarding and when a replica moves | One fixed name that only node certificates carry |
| Who holds the authority's key? | The operator alone, who would have to be online for each enrolment and renewal | Every replica. Workers do not |

Session resumption is off, since a resumed session would keep an expired or replaced certificate. Connections are
long-lived, so it would save little: an agent opened two in a 40-round run.

## Mistakes

- Enrolment first reused an existing key, so that a retry after a lost reply would succeed. A site that was revoked for
  a stolen key and then enrolled again would have made the stolen certificate valid again. Each enrolment now creates a
  key in `pending/`, and moves it only after the certificate has arrived.
- Prometheus was first meant to use the operator's credentials. An operator can run a command on the replicas through a
  task file, so monitoring got a role of its own.

## Revoking other keys, and rotating the authority

| Question | Rejected | Chosen |
|---|---|---|
| What is revoked? | A key's hash, which nobody has once the laptop is gone | The role and name, for good. `cluster issue` makes a new key for a new name |
| Where is the list? | Only in the ledger, which a recovering node cannot read and a restore takes back | Also in each node's credentials, from which it is proposed again |
| How does a new authority reach the replicas? | An API call, which the thief of the old key could make first | As files, with a restart. The run pauses for that long |
| How does it reach a site? | A transition period, which strands a plant that is offline | Each authority signs its successor, and nodes send that chain. The site's next renewal replaces its root |
| Why accept an old site certificate? | | The ledger pins the site's key, so the old signature is not what is trusted |

The first version let a renewal reply name any new root, so a worker's key could have moved a site to another cluster. The
site now verifies the signatures from its own root to the new one. Agents of the previous release kept connecting after a
rotation, through the chain, and switched their root when they were upgraded.
