# A cluster for users' own tests

The aim was a real cluster that serves within 3 s, can lose a node, and leaves nothing behind. **The 3 s were not reached** on the only machine at hand, whose load was 40 to 90 on 32 cores.

## One keeper for both languages

`lhstore cluster temp` owns the nodes and their folder, and deletes them when its input ends, as it does even after `kill -9` of the tests. It runs in a session of its own, so it
outlives their process group and can end a paused node. Java's and Python's `TestCluster` only write lines to it.

Nodes inside the Maven artifact were rejected without being built. They would need Java 25 where the client needs 17, and would bring RocksDB, Netty and protobuf into the user's class path.
The price is that the tests must find an installation. A project outside the checkout, on Java 17 and JUnit 5.10 with an empty local repository, passed against the release archive.

## Where the time goes

One start of 4.4 s from the archive: the launcher and the options 0.7 s, the cluster's JSON 0.4 s, the nodes until they listen 1.0 s, `init` until the first election 1.6 s, and 0.6 s until all are healthy.

| change, in turn with its absence on eight shared cores | without | with |
|---|---|---|
| The nodes verify no bytecode (a checkout, until it has ended) | 5.1, 4.6, 4.4 s | 4.7, 4.6, 4.4 s, and 8% less CPU |
| The nodes use the archive's `node.aot` | 4.6, 5.4, 5.4 s | 4.1, 4.4, 4.8 s |
| The nodes skip their second of listening before `init` (under more load) | 5.5, 6.1, 6.4 s | 5.1, 5.4, 5.5 s |

That second keeps `init` from taking a node which a running cluster expects. These ports have just been reserved, so none does. A start still takes 9 to 10 s of CPU there, which no idle machine
with two cores could fit into 3 s. The next step would be a cache for the keeper, which loads 1,800 classes from its jars.

That cache was tried later, by turns on four busy cores at a raised priority: 3.6, 4.1 and 3.9 s without, and 3.0, 3.6 and 3.7 s with it. It was left out, since it adds 45 MB and still misses the aim.
The keeper then takes 1.0 s, the nodes 1.6 s until they listen, and `init` 1.0 s. No step of a node's start takes over 0.15 s. No cache holds picocli's classes.

**On 32 otherwise idle cores,** `TestCluster.start()` took 4.6, 4.1 and 4.7 s, and the first commit had ended after 5.5, 5.1 and 5.9 s. That misses the goal of 3 s.
The nodes ran from a new checkout, without the caches of `bin/train`. A release archive was not timed there.
