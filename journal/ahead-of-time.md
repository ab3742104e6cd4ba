# A runtime and caches in the archive

## The problem

A new process runs slowly for half a minute, and stops to load classes at each first use. JDK 25's ahead-of-time cache was [the best remedy that we had tried](cold-and-silent.md#the-first-take-over), but it fits only the JDK build
and the jars that made it. So the archive now brings that build, cut down by `jlink`.

## Decisions

| question | decision | why |
|---|---|---|
| Where to train | When the archive is built | At the first start it would lengthen each node's absence in an upgrade. |
| On what | The oracle's node of three, with two loops and TLS, under a coordinated crawl and a linked one, while one peer stops and another is killed | The stalls were at first take-overs. |
| How it ends | By the JVM's exit, in training only | A node's usual `_exit` writes no cache. |
| One cache or several | One each for the node, the agent and the short commands: 89, 41 and 39 MB | Only the node has compact headers, and a JVM loads all of a cache's classes. |
| Nodes under 1 GiB | No cache | They load no classes early either. Their memory with it was not measured. |
| A checkout | `bin/train`, by hand | It takes two minutes, and the next build voids it. |

The JVM accepts a moved folder, but not jars with other times, as after `cp -r`, nor a heap too large for compressed pointers. It then runs without the cache. The launcher could put the times back, but a replaced jar might then run stale classes.

## Measured

Two single nodes of 2 GiB ran at once on the same five cores of a crowded machine, one with the cache. The crawl had 32 transactions at once, and no TLS.

| | with | without |
|---|--:|--:|
| CPU from the start until `init` has ended, three runs, s | 3.6, 3.7, 3.8 | 8.0, 9.7, 7.3 |
| Commits in the first 5 s, two runs | 3,990, 2,740 | 1,769, 1,305 |
| In seconds 21 to 25 | 11,749, 11,371 | 9,057, 10,001 |
| CPU of a `get` that finds no node, without the launcher, s | 0.64, 0.92, 0.76 | 0.97, 1.07, 1.02 |

The launcher's trial start loads the cache too, which takes back much of the command's gain. The agent's gain was not timed, nor a node's speed after minutes. The archive has 248 MB.

**A wrong figure.** At first the cache seemed to halve the commits. That node had started sooner, so its load ran while the other was still starting. The runs above began in the same second.
