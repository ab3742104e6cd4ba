# The link agent: details

Passages that [the manual's page](../../docs/link.md) leaves out or says more briefly, as of `30fd3a53`.

Many small workers each send a node a request or two at a time, and every one of those takes a packet. `lhstore link` runs on the workers' machine and puts their
requests on one connection to each node, so that they share packets. It also combines their requests for timestamps. Use it on every machine that has more than a few workers,
once the cluster has more than six nodes.

It is optional and keeps no state. Each worker still finds its own keys and runs its own commits, so the agent does not count as a [forward](../../docs/concepts.md#keys-rows-and-buckets).

With 2,000 clients and seven nodes on one machine of 32 cores, it halved the nodes' CPU for a commit and cut the workers' by over a third. It took 56 to 74 µs itself, so each of its threads carries
over 12,000 commits a second. [The runs](../link.md#measured).

## Setting it up

   To try it, `lhstore link --listen 127.0.0.1:7399` is enough.
3. Give the workers `LHSTORE_LINK=127.0.0.1:7399`. Both clients and every command read that. A program can also call `Store.builder().link(...)`, or `lhstore.connect(..., link=...)`.

On Linux, an agent at a loopback address also listens on an abstract Unix socket, which is cheaper. Java workers use that if they write the address as `--listen` does.

Workers keep their cluster's addresses and their own certificates. Stop, restart or upgrade the agent at any time.

## When workers go directly

| when | the worker |
|---|---|
| The agent is not running, or dies | sends its unanswered requests again, directly and at once. It tries the agent again every second. |
| The agent hangs | does the same after half a second. With TLS, the handshakes of many workers [can take seconds more](../longest-transactions.md#a-hung-link-agent). |
| A node is not upgraded yet, or the agent can't reach it | goes directly to that node. |
| The agent has 4 MiB waiting for a node, or 1 MiB and the frame is over 16 KiB | goes directly to that node for a second. |
| Its requests for one node come to over 256 KiB at once | does the same, so large values hold up nobody else. |

Large answers come through the agent in pieces, and small ones overtake them. Nodes keep them back for a worker that has stopped reading, which the agent drops after 5 s.
The agent holds at most 128 MiB of frames. Above half of that, it drops a worker that has more than an equal share.

## Certificates

With TLS, both hops use it. A worker has the rights that its own certificate and the agent's have in common. The agent sees what passes, so a worker uses it only if the
agent's certificate has the worker's own subject, or is the `admin` one, or is the `client` one and the worker's a named client's. Other workers go round it, such as commands with the `admin` certificate.

## Metrics

The agent's port also serves `/health` and `/metrics`. With TLS they need a certificate, and the agent's own names no host, so turn off that check in the scraper. Names start with `lhstore_link_`.

| metric | meaning |
|---|---|
| `workers`, `nodes` | Its connections to each. |
| `frames_total` | Frames that it has passed on, in both directions. |
| `timestamp_requests_total`, `timestamp_batches_total` | Requests that it has combined, and what it made of them. |
| `detours_total` | Times that it sent a worker directly to a node. It should not keep growing while all nodes are up. |
| `queued_bytes` | What waits to be written. |
| `flush_pressure_percent` | How far it lets frames [gather](../../docs/internals/architecture.md#threads-and-sending). |
| `threads`, `cpu_seconds_total` | It takes a thread for every 64 connections, up to half of the cores or 8. |

A node's `link_agents` and `linked_clients` count the agents that are connected to it, and the workers behind them. `lhstore status` shows the most agents that any node has.
