# The connection to a plant

## Who takes control back

A killed process or a cut cable cannot write anything, so the fallback has to be the plant's. Options:

| Option | Why not |
|---|---|
| Overwrite the plant's own setpoint, and write the old value back | Nothing restores it after a crash, and the curve that it came from is lost |
| A heartbeat alone, stopped for each fallback | Every baseline block of a trial would wait for the watchdog and raise its alarm |
| **Separate setpoint tags, `active` and a heartbeat** | Chosen. The configuration is refused if an output overlaps any other tag |

`active` may still be 1 from a killed process, so each connection clears it before its first heartbeat. For the same reason
the OPC UA library's own reconnection is off. Polling was chosen over subscriptions: Modbus has nothing else, and a
successful read proves that the connection is alive.

## Which values form a row

A setpoint or reward tag that is read at the start of a step describes the previous step. Recording one poll as one row
would shift each action one step behind its effect. A row is therefore completed by the next step's reading, and waits in
`pending-row.json` until then, so that a crash loses no step whose setpoints were written.

One reading at the step's end recorded 89.2 for steps in which 85.2 had been in force 85% of the time, until the connection
dropped. The row now has the time-weighted mean of the polls. Each reading covers the interval before it, since a poll
writes after it reads. If polls are missing for over a tenth of the step and the setpoint may have changed meanwhile,
the cell is `unavailable`: the plant's watchdog acts at a time that we cannot see. Marking every changed step unavailable
was rejected, because it drops exactly the steps that end in a violation. The advisor still gets the final reading and not
the mean, since its ramp starts there: from a mean of 85.8 it could write 81.8 while 89.2 is in force.

## Trusting no write

Mock devices that clamp, ignore or reject writes kept `active` at 1 with 65.0 or 0.0 in force, under a limit of 70.

| Option | Result |
|---|---|
| Check the write's response | Misses a device that acknowledges and ignores, and function code 16 echoes no value |
| Require the setpoint in force to equal the written one | The plant's own ramps make them differ. Kept only as a range check, which catches a wrong scale |
| Read back once | Fails behind a gateway that shows a write after its next scan, and misses a clamp in the controller's next cycle |
| **Read back until it matches, and again in each poll** | Chosen. While `active` is 1, only the previous value is waited out. A Modbus poll of five tags grows from 8 to 12 requests |

The read decides, so a rejected write of the stored value succeeds. That failed an older fault test, which made the tag
read-only and expected `active` to be 0 in the next step: that step's advice was bit for bit the previous one. The test
now checks three steps whose advice differs from the stored value.

The same read finds a second writer. The heartbeat is the stored value plus one, and whoever reads a value that it did
not write stops writing, so one of two services normally continues undisturbed. A new connection first watches the heartbeat for
two polls. Watching for a whole timeout would add 12 s to each start, for a case that the next poll catches anyway. Two
services that read and write within the same round trip in every poll are not told apart.

## Devices that need a workaround

Settings alone would leave the engineer to guess the cause of a timeout, so the service adapts, and settings override it.
It switches to function codes 15 and 16 after "illegal function", and halves an OPC UA read after `BadTooManyOperations`.
A timeout of a connection's first request raises the delay after connecting, and one of the next few raises the delay
between requests. A later timeout resets that delay, or outages would raise it until a poll exceeded its timeout. A
fixed default delay would slow every device for the few that need it.

## A stale feed

Requiring `clock` with Modbus would stop configs that work, and not every controller has a Unix time. Without it, the
feed is stale when no sensor at all has changed for two steps; one steady sensor does not matter. Setpoints are left out
of this and of the age check, since they echo our writes and may be constant for months.

## Assumptions read against the libraries' source

async-opcua 0.19 and tokio-modbus 0.17.

| Assumption | Source | Consequence |
|---|---|---|
| `Variant::cast` rounds to the nearest integer | `trunc(v + 0.5)`, so -3.0 becomes -2 | We round within the limits, and cast from Int64 |
| `create_sample_keypair` suits production | The key gets the default file mode, and the certificate lasts a year | We write both files |
| The host name check reads all alternative names | It skips the first, which it assumes to be the URI | We pin the certificate instead |
| A pinned endpoint certificate authenticates the server | True: CreateSession compares it and verifies the server's signature | |
| `ExpandedNodeId` parses `nsu=...;s=...` | It requires an `svr=` prefix | We split the prefix |
| `wait_for_connection` fails when the login is refused | The refusal is the event loop's result | We wait for both |
| `read_holding_registers` checks the response's length | Only with `debug_assert` | We use `call` and check it |
| A late Modbus response is discarded | It fails the next request with a header mismatch | A timeout discards the connection |
| A closed Modbus connection is reported as such | It is `last_os_error()`, an unrelated errno | We peek at the socket |
| The channel's token is renewed on time | Local time is compared with the server's `created_at`, so a server 120 s ahead ended the session after 75 s | We set `ignore_clock_skew` |
| `ignore_clock_skew` affects only the token | It shifts every decoded time except source timestamps | We add the offset back before comparing ages |
| A failed keep-alive ends the session | Its limit defaults to 0, which disables it | We read the server's state with the sensors |
| Trimming an endpoint's certificate chain would suffice | `X509::from_der` also parses the whole chain in the OpenSecureChannel header and the encrypted CreateSession response, with no hook | Chains stay refused, with the cause named; accepting them needs a fork |

async-opcua 0.19.0, the newest release, still parses a chain as one certificate, with no hook. The only known
fix is to vendor its crypto crate, which was not done.
