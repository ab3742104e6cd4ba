# Who a node is, and whom it may join

## The problem

Release 0.1.0 used an address for everything: a node's id, its right to join, and a client's idea of its cluster. Five
scripts showed what that costs, and each was run against that release before the fix.

| mistake | 0.1.0 |
|---|---|
| Six folders started at each other's addresses | All six ran and deleted replicas. With the folders back, a committed key could not be read. |
| A new cluster's node at a dead member's address | The old cluster absorbed the new nodes, and a put to them overwrote its data. |
| Three `init`s at once | Three clusters, in the first round. |
| A store's only seed retired, and reused by another cluster | 12,288 of 24,821 acknowledged commits went to the other cluster, through lanes that opened under load. |
| A client's certificate renewed on disk | The open store kept the expired one. |

## The folder's owner

| option | verdict |
|---|---|
| A file beside the log | People can read it, but the simulator never sees it, and it needs an fsync order of its own against the first table. |
| A record in the log and the checkpoint | Chosen. It is durable in order with the table, and simulated. |

Folders of 0.1.0 name no owner, and an upgrade is just when folders get moved about. Trusting the address once would have
kept the fault for that start. But a folder holds only groups that name its node, so the member that most of its replicas
name is the owner. Six swapped folders of 0.1.0 each named the right node. Where every node holds every group, this can't
tell, but [the votes in the log](bugs/swapped-old-folders-start.md) mostly can. Nothing is deleted then either.

## Joining

The cause was the invitation: the control group called silent members, and an empty node believed whoever called. It
existed for a replaced disk whose `--join` had gone stale. That case can't be told from a reused address, so it now waits
and logs which `--join` would do.

A nonce in the join, echoed in the welcome, would prove that a seed answered. But old nodes echo nothing, and a disk may be
replaced during an upgrade. They do answer a join that carries an id with an empty delta, which names the cluster and admits
nobody. So an empty node surveys its seeds with an id that no node has, and joins a period later. That also finds a `--join`
that leads to two clusters, before either has been given a phantom member. It costs 200 ms.

## init

| option | verdict |
|---|---|
| The client sends `init` to the lowest address | Five lines, and the script passes. Lists that only overlap still split the nodes, and old clients don't do it. |
| The client reserves the nodes in order | 600 round trips in a row, and again not for old clients. |
| The first node collects pledges, and answers "try again" meanwhile | Chosen. Old clients retry by themselves. |

A pledge may go to a rival after 3 s without renewal. That could leave a cluster without its members, so
[a second, binding step](bugs/rival-inits-found-two-clusters.md) came later. The pledge is durable for a second reason: it is the only proof that a folder is its node's first, which the rule
for emptied disks needs.

I had guessed that invitations would call in a node that died between its pledge and its welcome. A scripted test showed
that they don't: with one of three missing, the new control group elects nobody, so nobody invites. The first node now
keeps announcing while the table is at version 1.

## The client

Lanes share one object with the cluster's id and the newest list of members. Sharing the whole table would have put a lock
on the routing path, and a lane needs only one live node to fetch its own.

"Replaced" must not be concluded from one reused address during a power cut. It takes silence from every known node, and
foreign answers from most members, or from all seeds where those are names for the cluster as a whole. It is not sticky.

## Certificates

The three files are read for each new connection and compared with the last contents, which costs far less than the
handshake. A watcher thread or modification times would be fooled by replaced folders and symbolic links. A renewal counts
only if the key fits the certificate, since files are copied one at a time.

Expiry is a warning in `/health`, not a failure. All nodes share one certificate, so a failing check would take the whole
cluster out of a load balancer a month early.

## The client's jar

Protobuf, Netty with its native library, and hash4j are relocated. LZ4 is not, since its native code names its classes. The
server and the simulator pass protobuf messages to the client's engine, so the build's own modules keep the plain jar, and
only what is installed or released is the relocated one.

## The rules in detail, at 0.5.0

A node's log names its cluster and its id. An empty node first asks its `--join` addresses which cluster they are in, and
takes a table from that one only. `init` collects a durable pledge from every node before the cluster exists. A folder
is pledged to one cluster at a time, and of rival `init`s the one with the lowest cluster id holds out. Once all have pledged, each
binds itself until the founder releases it. A node that a running cluster calls pledges nothing.

| mistake | what happens |
|---|---|
| A node starts on an empty or old disk, with its clock set back to before its last start | It may exit with 1 once, after which systemd starts it again. |
| Several `init`s run at once | One creates the cluster, and the others exit with 2. If a first node is lost for good in the last moment of its `init`, the next one names the folders to empty. |
| `init` is given an address that a running cluster still calls | It exits with 2. Give an emptied member a `--join` that names a live node. To use the address in a new cluster, `node remove` it from the old one first. |
| The name in `--listen` does not resolve yet | The node tries for 30 s, and then exits with 3, after which systemd starts it again. |
