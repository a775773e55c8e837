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
