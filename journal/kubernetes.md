# What a pod needs

**Problem.** A model tester found no image, and that `/health` refuses a probe without a certificate, a repeated `init` fails, and `drain` neither takes an address nor waits.

## When a node is ready

A rolling update stops the next pod as soon as this one is ready, so that must mean what `node ready` means.

| way | against |
|---|---|
| `/health` | A node can't see that its leaders have benched it. And late erasure would block every update. |
| Ask all nodes at each probe | Each node asks each other every two seconds, and a stranger can cause that. |
| **Its own state, and after each return `node ready`'s own question until the answer is yes** | A verdict is up to a second old. |

`/live` fails only for a loop that does not answer. Restarts of several nodes can [make buckets wait](../docs/promises.md#the-restart-rule), so no trouble that nodes share may fail it. The port opens before the replay.

## Limits

The JVM reads a cgroup's limits, and memory and loops already followed them. But the default, a quarter, is for a machine that others share. `--memory 50%` says that the container is the node's own, with no guess about where it runs.

## What was run

`packaging/kubernetes/rehearse`, once, on a crowded machine: four nodes with TLS and the manifest's arguments, each in cgroups (version 1) of 2 GiB and two CPUs.

- Each took 1 GiB and two collector threads, and used at most 730 MiB.
- In a rolling restart at new addresses, each was ready after 8 or 9 s.
- One was then drained by its address, and removed.
- `bench bank` ran at 50 a second throughout: 10,104 checks and none wrong, with a slowest commit of 219 ms.

No container engine, kubelet or schema check was at hand, so the Dockerfile and the rest of the manifest have not run. Nor has a limit of 16 CPUs, which would give two loops, or cgroups of version 2.
