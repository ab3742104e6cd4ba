# Wire format: details

Passages that [the manual's page](../../docs/internals/wire-format.md) leaves out or says more briefly, as of `30fd3a53`.

## Nodes

| event | what a node does |
|---|---|
| It has sent a peer nothing for 1 to 2 s | Sends an empty frame. |
| It has heard nothing from a peer for 5 s, or the kernel has had no acknowledgement for 4 s | Closes the connection. |
| A request that it forwarded got no answer | Pings that peer, and goes round it until an answer comes promptly. Any code will do. |
| A connection to a peer has carried only empty frames for 60 s | Closes it. |
| It has a frame for a peer and no connection | Connects, at most every 50 ms, and holds up to 1 MiB meanwhile. |

## Bad input

These close the connection, with a line in the node's log. They affect nothing else.

- Another magic number or version. The node sends its own preamble first, so the other side can name the mismatch.
- A frame that is too long, fails its checksum, does not parse, or holds more than 1,048,576 messages.

A well-formed request that is out of bounds, such as an oversized value, gets the code `INVALID` and a reason.

## Limits on connections

| what | limit | beyond it |
|---|---|---|
| Clients | 20,000 (`--max-connections`), and half of the limit on open files | A new one is told `OVERLOADED`, with the reason, and closed. Peers and HTTP still get in. |
| Connections that have asked nothing yet, and HTTP | The clients' free places, and a quarter as many again | The oldest is closed. |
| Time to finish the TLS handshake | 10 s | Closed. |
| Unfinished handshakes | half as much as the [network's memory](monitoring.md#memory), on the heap: 1,200 ordinary ones on the smallest node | The oldest is closed. |
| Time to send a first byte | 60 s | Closed. |
| A pause in the middle of a frame | 10 s | Closed. |
| One frame | 32 MiB, and 1,048,576 messages | Closed. |
| Unfinished frames of all clients | half of the [network's memory](monitoring.md#memory), and one long frame | The connection that adds to them is closed. |
| Answers over 4 KiB on their way | 2 MiB to one client or peer, a quarter of the network's memory to all | More are [held back](../../docs/internals/wire-format.md#clients). |
| Answers that one client has not read | 4 MiB; any, once all clients' fill half of the network's memory | The node stops reading its requests. |
| Frames waiting for peers | a quarter of the network's memory for one peer, half for all | More are dropped, and sent again on a retry. |

## Fuzzing

`WireDecoderTest` has the seeded properties. To run the same checks under Jazzer for five minutes:

```sh
mvn -Dquick -Pfuzz-wire -pl server -am test -DskipTests
```
