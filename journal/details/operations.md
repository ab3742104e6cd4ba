# Operations: details

Passages that [the manual's page](../../docs/operations.md) leaves out or says more briefly, as of `30fd3a53`.

## Install a cluster

The archive also has caches with which a node gets up to speed sooner. They need the files' times, so copy an unpacked one with `cp -a`, and a heap under 32 GiB. Otherwise a node logs `aot` errors and runs without.

1. Make the certificates, once, on your own machine. Keep `certs/authority` off the servers, and keep it safe: renewals
   need it.

   ```sh
   mkdir -p /opt/lhstore /etc/lhstore
   tar -xzf lhstore-0.5.0.tar.gz -C /opt/lhstore --strip-components 1
   useradd --system lhstore
   cp -r certs/node /etc/lhstore/ && chown -R lhstore /etc/lhstore/node
   cp /opt/lhstore/systemd/lhstore.env /etc/lhstore/       # then set LISTEN and JOIN in it
   cp /opt/lhstore/systemd/lhstore.service /etc/systemd/system/
   systemctl enable --now lhstore
   ```

   The unit runs this, and the log goes to standard error:

   ```sh
   lhstore node --data /var/lib/lhstore --listen $LISTEN --join $JOIN --tls /etc/lhstore/node
   ```

Applications get `certs/client`, which can read and write keys but not change the cluster. See
[security](../../docs/security.md) for certificates that reach only some rows and for renewals, and [monitoring](../../docs/monitoring.md) for metrics and the console.

### Preparing the machines

A node keeps its advertised address for as long as it is in the cluster, so give it one that lasts. `--zone` spreads replicas over racks or zones.
Nodes on one host name count as one machine. `lhstore node --help` lists all options.

One node is enough for a machine of any size. It shares its buckets among *loops*, each with an equal part of the memory and the disk. A new folder gets one
for every eight cores, and one for each GiB of `--memory` at most. With several, a commit takes more CPU and a little longer. `--loops N` sets the number, and needs
512 MiB for each and 512 MiB more. The folder remembers it, and its loops share whatever memory it is given later. Each loop takes an id, so the ids of nodes that join later have gaps. Any loop's id stands for its node.

A node writes only to its data folder and, if it may, to the temporary folder, so the root file system can be read-only.

Linux keeps at most 1,024 neighbours by default, and drops packets for the rest, with `neighbour table overflow` in the kernel's log. If
nodes and workers together put more machines than that on one subnet, raise the limits on all of them (for IPv6, under `net.ipv6`):

```sh
sysctl -w net.ipv4.neigh.default.gc_thresh{1=8192,2=16384,3=32768}    # and in /etc/sysctl.d, to keep it
```

## Restart or upgrade

Take one node at a time. Ask first whether the cluster can spare it, and afterwards whether it has come back and caught up. Both
questions work while other nodes are dead. This loop ends at the first step that fails, so a bad release costs one node.

The unit is of `Type=notify`: `systemctl restart` returns once the node has replayed its log and listens, and fails if it never does.
For a machine with several nodes, give both commands `--machine NAME` instead of an id.

On SIGTERM a node hands over all that it leads and then exits, usually within half a second and always within eight, or ten if nobody reads its log.
Any other way of stopping it is safe too, but its buckets then wait for [an election](../../docs/internals/placement.md#failures). After a power loss on all
machines, just start them.

An upgrade from the previous release is such a restart, and programs with that release's client keep working throughout and afterwards. The [changelog](../../CHANGELOG.md) has each release's steps, and the way from older ones.

Until the last node has been upgraded, the cluster stays at its *feature level*, and uses nothing that the old release would misread. Whatever is new is
refused with "finish upgrading the nodes". Then the level rises by itself. A node that is down holds it back until it has been upgraded or
removed. `status` shows the level and each node's version.

| to go back | what happens |
|---|---|
| The old release on a folder that the new one has opened | It stops with a message, and leaves the folder as it is. |
| The old release on an empty folder, before the level has risen | It is filled from the others, like any empty disk. |
| The old release in any form, after the level has risen | The other nodes ignore it and log that, and `status` names it if it is a member. It stops with a message. |

## Planned work

`node ok-to-stop` says whether some nodes can be spared just now, counting whatever else is down or catching up. If they
will be away for more than 30 s, `maintenance` keeps the cluster from rebuilding their replicas meanwhile.

Maintenance ends by itself. While it lasts, a node that really fails is not repaired either, so keep it short. `node drain`
and `node remove` still work.

## Change the replicas or settings

`--replicas` returns at once. Buckets then grow or shrink under load, at the pace of a repair, and `status` counts those that are left. It calls the cluster healthy again when none is short.
Five replicas need five live storage nodes, and two thirds more disk than three: growth stops at nodes that are nearly full. [The control group and the oracle](../../docs/internals/placement.md#the-control-group-and-the-oracle) follow.

`--set` takes the [settings marked ‡](../../docs/settings.md), and refuses the others. It holds on all nodes, through restarts and on those that join later, and goes before a node's own `--set` until you `--unset` it.

A longer retention time does not bring back versions that are gone. A smaller bucket size splits the file at once. A larger one merges nothing.

If this or another order to the control group times out, it may still take effect when that group has a quorum again. It never does so after your next order about the same thing.

## Change the nodes

| to | do |
|---|---|
| use more of a node's cores | Restart it with a higher `--loops`. Buckets then move to the new loops. For fewer, retire the node and add it again. |
| retire a live node | `lhstore node drain ID`, wait until `status` shows it with no replicas, then `lhstore node remove ID`. A removed node exits. Until then, `lhstore node undrain ID` cancels it. |

To replace a dead machine, add the new node and then give up the dead one. Replace one disk or machine at a time, and wait until `status --check` passes before the next.

`drain` and `remove` are refused if too few live nodes would be left for the replicas or the control group. `remove` is also refused for a live node that still holds replicas, and for a dead one
without which some group has no majority.

### Mistakes that do no harm

| mistake | what happens |
|---|---|
| A new machine gets a dead member's address | An empty node joins only the cluster that its `--join` leads to, so a replaced disk needs `--join` too. If that leads to two clusters, the node exits with 2. |
| Two processes run with one node's address | The older exits with 2 within seconds. If no peer hears the newer, it exits with 1 instead, and may be started again. |
| A node starts on an empty or old disk, with its clock set back to before its last start | It may exit with 1 once, after which systemd starts it again. |
| Several `init`s run at once | One creates the cluster, and the others exit with 2. If a first node is lost for good in the last moment of its `init`, the next one names the folders to empty. |
| `init` is given an address that a running cluster still calls | It exits with 2. Give an emptied member a `--join` that names a live node. To use the address in a new cluster, `node remove` it from the old one first. |
| The name servers fail | Running nodes go on with the addresses that they last found, for up to a week. |
| The name in `--listen` does not resolve yet | The node tries for 30 s, and then exits with 3, after which systemd starts it again. |

## When buckets wait

| what happened | run |
|---|---|
| A went down, and B crashed before the others had benched A, as when both lose power. A is lost. | `lhstore node trust B` |
| One node of a control group of three, or two of five, came back empty or damaged. Another restarted before they were refilled. | `node trust` for the nodes that `status` names, once all are started |
| A node of a [recovered](../../docs/recovery.md) control group restarted before that had three nodes again (two with `--replicas 2`; never with `--replicas 1`). Rebuilt buckets wait with it. | The same |

`status` counts the benches, and `exposed` in `status --json` counts the groups that still need one.

## When a disk fills or hangs

A disk is *full* with less than its *reserve* free: 1 GiB, or a sixteenth of a disk under 16 GiB. It is *stuck* when it has not answered for 2 s, or has left one call unanswered for five minutes.
Either costs no more than a dead node, and `status` and `/health` fail and name it.

1. The node hands over all that it leads, and its buckets go on without it.
2. After 30 s its replicas move to other nodes, until it has room again or has none left.
3. Once the disk works, the node catches up by itself. It is given new replicas when it has twice the reserve free.

If another of a bucket's nodes is full or down too, the bucket refuses puts. Reads, deletions, commits in progress and clean-up go on. **Free some space, delete keys or add nodes,** and puts resume by themselves.

Deletions take room before they free any, so many of them may have to wait for the retention time. Stop any other program that takes every byte that comes free.
A refused commit may end with its outcome unknown if there is no room to roll it back. [How the reserve is used](disk-format.md#the-reserve).

## When rows are damaged

A node that finds damage in a table or a value file keeps running, and *mends* it by fetching the lost keys from another replica. A read, a backup or a move
that needs them waits for that. If it happens again and again on one node, replace its disk.

| `status` shows the node as | meaning | what to do |
|---|---|---|
| `mending`, for more than a moment | The replicas that are up are damaged in the same keys, or are behind. The bucket does not move meanwhile. | Start the nodes that are down, since one may have the last sound copy. `node remove` gives that copy up. A node that is too far behind keeps its copy and waits: write the key again, or stop that node, read `current` and the files in `current/kept` with `lhstore node rescue`, and start it with an empty folder. |
| `keys lost`, with a row and a column | No replica has that value. A read or a scan that needs it is refused, and names it. | Write the key again, or delete it. |
| `keys lost`, with positions | No replica has a part of its tables, so nobody knows which keys were there. | Restore a backup into a new cluster. `backup --skip-unavailable` saves all the other keys. |

## When the cluster is slow

| ask | to find |
|---|---|
| `lhstore status` | A [slow or flapping node](../../docs/internals/placement.md#slow-nodes), and the likely cause. The cluster already works around it. Fix the machine, or drain it. |
| `lhstore top` | Rows with many conflicts, whose writers queue. Spread such a row over several, or use a [counter](../../docs/client.md#hot-rows). |

## The client in a Maven project

The archive's `client` folder has the client in one jar, its Javadoc, and a Maven repository with the same jar. Protobuf and
Netty are inside it under other names, so an application may bring any version of its own:

```xml
<repositories>
  <repository>
    <id>lhstore</id>
    <url>file:///opt/lhstore/client/maven</url>
  </repository>
</repositories>
<dependencies>
  <dependency>
    <groupId>io.lhstore</groupId>
    <artifactId>lhstore-client</artifactId>
    <version>0.5.0</version>
  </dependency>
</dependencies>
```

From a checkout, `mvn -Dquick -DskipTests -pl testing -am install` with `JAVA_HOME` at a JDK 25 puts it and [`lhstore-testing`](../../docs/test-cluster.md) in your local
repository instead.
