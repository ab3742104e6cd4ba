# Holding large answers back

## The problem

One `getAll` of 1,000 values of 500 KB timed out after 30 s, where ten calls of 100 took 2 s. A node read every value as its request
arrived, and dropped the answers that its network queue could not take. The client guessed which ones were gone and asked again, one
every 25 ms. A request is 50 bytes and its answer up to 8 MiB, so no limit on requests bounds the answers, and nobody knows a value's
size before it is read.

## Options

| option | why not |
|---|---|
| A window of bytes in the client | It must guess sizes, it doesn't help released clients, and 2,000 clients that each behave still add up. Not built. |
| Stop reading the socket while answers are queued | It was there already. One frame holds a thousand requests, so it acts too late. |
| Ask for room before each read | Every read would have to reserve 8 MiB, or check again on the reading thread. Gets, scans, forwarded answers and the placement table would each need it. Not built. |
| **Let go of the bytes, keep the request, and serve it again when there is room** | Chosen. |

Every request may be repeated, so the choice needs nothing from the code that serves it: `AnswerFlow` sits in the outbox and covers all
kinds of answers, for clients and for forwarding peers. The first read gives the size, and the second has that much reserved, so there is
no third. The price is that second read, which comes from the page cache, and only for answers over 4 KiB beyond the window.

## Figures

The 0.1.0 client against three nodes of 512 MiB on eight shared cores, one run each.

| values of 500 KB | dropping | holding back |
|--:|--:|--:|
| 100 | 0.09 s | 0.13 s |
| 250 | 5.8 s | 0.26 s |
| 500 | 18.8 s | 0.64 s |
| 1,000 | timed out | 0.79 s |
| 600, by as many threads | 19.6 s, 1,278 resends | 0.6 s, none |

## File descriptors

A thousand clients under `ulimit -n 1024` stopped every node, at its next log segment. A limit at `accept` would have kept out restarted
peers and health checks too, which use the same port. So a connection is a stranger until its first frame, strangers have a small share in which
the oldest makes way, and the limit on clients applies at the first request. That also lets the node answer with the reason.

## Limits on connections, at 0.5.0

| what | limit | beyond it |
|---|---|---|
| Clients | 20,000 (`--max-connections`), and half of the limit on open files | A new one is told `OVERLOADED`, with the reason, and closed. Peers and HTTP still get in. |
| Connections that have asked nothing yet, and HTTP | The clients' free places, and a quarter as many again | The oldest is closed. |
| Time to finish the TLS handshake | 10 s | Closed. |
| Unfinished handshakes | half as much as the network's memory, on the heap: 1,200 ordinary ones on the smallest node | The oldest is closed. |
| Time to send a first byte | 60 s | Closed. |
| A pause in the middle of a frame | 10 s | Closed. |
| One frame | 32 MiB, and 1,048,576 messages | Closed. |
| Unfinished frames of all clients | half of the network's memory, and one long frame | The connection that adds to them is closed. |
| Answers over 4 KiB on their way | 2 MiB to one client or peer, a quarter of the network's memory to all | More are held back. |
| Answers that one client has not read | 4 MiB; any, once all clients' fill half of the network's memory | The node stops reading its requests. |
| Frames waiting for peers | a quarter of the network's memory for one peer, half for all | More are dropped, and sent again on a retry. |

| event | what a node does |
|---|---|
| It has sent a peer nothing for 1 to 2 s | Sends an empty frame. |
| It has heard nothing from a peer for 5 s, or the kernel has had no acknowledgement for 4 s | Closes the connection. |
| A request that it forwarded got no answer | Pings that peer, and goes round it until an answer comes promptly. Any code will do. |
| A connection to a peer has carried only empty frames for 60 s | Closes it. |
| It has a frame for a peer and no connection | Connects, at most every 50 ms, and holds up to 1 MiB meanwhile. |
