# The link agent

## The problem

On 24 machines of 4 cores, 2,004 clients of 0.4.0 committed 26,000 a second, and 12 busy ones 146,000. A thin client's frames share no packet, and a commit takes 36 of them.

## Options

Only those in bold were built. The others lost on paper.

| question | option | verdict |
|---|---|---|
| How to join frames | Merge requests into one frame, with new ids | It would serve 0.4.0's nodes. But the agent must take every frame apart, and a node sees one client where it shares out memory and rights. |
| | A field in the frame names the worker | One worker's malformed frame would end a whole machine's connection. |
| | **Each frame in a record with a route's number** | The agent copies bytes. Each route is a connection to the core, which needed no change. The number is XORed into the checksum, so that stays end to end. |
| Long requests | Pieces and credits | They share no packet anyway, and the node's guards for long frames would be needed twice. |
| | **They go directly** | The fallback exists in any case. |
| Long answers | The node tells the worker to come directly | Every large value would be read twice, and a large table would bring back the million connections. |
| | **Pieces, with hold and resume** | Only a worker that is behind costs a message. |
| Timestamps | Keep some in hand | A start could miss an acknowledged commit. As the plant `link-stale-timestamp`, it failed each of the first three seeds with agents. |
| | **Combine those of one write** | A batch closes as it leaves. Once a second a worker reports its open snapshot apart, so that `top` can name it. |
| Threads | Each with its own connections to the nodes | It multiplies the packets. |
| | **One lock around the copying** | 70% of the agent's time is in the kernel, outside the lock. The logic stays single-threaded, so the simulator runs it, in every fourth seed. |
| The table's polls | Answer or combine them | Not built. A worker that is not misrouted fetches at most one delta a second, beside 800 other frames. The agent would have to keep a table. |

An agent has a client's certificate, which OpenSSL refuses from a server, and Python can't change that check. A certificate for servers would let an agent pose as a node. So for Python the two swap parts in the handshake.

## Measured

One quiet machine of 32 cores: seven nodes on 16, the generator on 12, and one agent on 4. `crawl` on 50,000 pages with `--coordinated false` and 2,000 at once, by [link.sh](link.sh). Each figure is the range of three
runs, with 6 s of warm-up and 6 s measured. CPU is in µs a commit, without the compilers. No answer was wrong.

| clients | commits a second | servers | clients | agent | TCP packets a commit |
|---|--:|--:|--:|--:|--:|
| 2,000, directly | 21,950 to 26,153 | 510 to 599 | 335 to 387 | | 24 to 25 |
| 2,000, through the agent | 24,569 to 32,551 | 232 to 300 | 205 to 236 | 56 to 74 | 1.1 to 1.2 |
| 340, through the agent | 44,491 to 46,838 | 262 to 278 | 149 to 169 | 38 to 40 | 0.9 to 1.0 |
| 8, directly: the bound | 60,301 to 64,609 | 179 to 214 | 106 to 115 | | 3.1 to 3.2 |

By the medians, a commit of 2,000 clients costs 865 µs in all without the agent and 519 with it, and the bound is 289. Both rates through the agent are those at which its two threads were full.
The nodes still decode and build a frame for each worker, where busy clients share them.

On 24 separate machines of 4 cores, 2,004 clients behind 12 agents committed **138,000 a second** in a closed loop, and 150,000 with two loops for each node, in one run each. Nothing failed.
At 100,000 a second a commit cost the nodes 352 µs, the agents 128 and the workers 286, before the Unix socket below. The longest transactions of the closed loops took 6 to 15 s. We don't know why.
The hottest score is a suspect: it needs about ten commits a second, and a commit took over 100 ms.

### The hop between worker and agent

Forty clients at 2,000 a second, on two cores of a busy machine, in turns:

| | agent | clients | p50, ms |
|---|--:|--:|--:|
| TCP | 167, 163 | 345, 346 | 10, 11 |
| **A Unix socket** | 152, 144 | 311, 303 | 12, 12 |
| That, and a write to each worker at most every 4 ms | 167, 159 | 314, 292 | 20, 19 |

We expected much of gathering a worker's answers, since sending is half of the agent's time. With 340 clients on the quiet machine it cost the agent 34 to 38 µs and not 38 to 40, but runs without an agent
differed by nearly as much between the two builds. One of its runs had a p99 of 422 ms. It is [a patch](link-gathering.patch), and may yet pay where a worker's answers come from dozens of machines.

### Faults

With 100 clients at 300 a second on real processes, nothing failed. Killing the agent made the longest commit 75 ms. Pausing it made that 1.6 s, when workers waited 0.8 s for it, so they now wait 0.6.
In front of a cluster of 0.4.0, all went directly, and each node logged one line.

## Wrong guesses

- **That a test with three nodes would show a hung agent.** It passed with the watch taken out: the worker tried a node to which it had no route, and that one forwarded. The test now has one node.
- **That twelve failed seeds were the agent's.** The check for invented data watches who sends a prewrite, and had been shown the agent and not the worker.

## The rules in detail, at 0.5.0

| when | the worker |
|---|---|
| The agent has 4 MiB waiting for a node, or 1 MiB and the frame is over 16 KiB | goes directly to that node for a second. |
| A node is not upgraded yet, or the agent can't reach it | goes directly to that node. |

Large answers come through the agent in pieces, and small ones overtake them. Nodes keep them back for a worker that has stopped reading, which the agent drops after 5 s.
The agent holds at most 128 MiB of frames. Above half of that, it drops a worker that has more than an equal share.

On Linux, an agent at a loopback address also listens on an abstract Unix socket, which is cheaper. Java workers use that if they write the address as `--listen` does.
