# Tests on real processes

## Free ports

**Problem.** `CrashTest` failed once in the first four whole runs with "address already in use". A local cluster needs a
run of ports, and it took a random run that was free at that moment. But a port stays free until the node's JVM has
started, and is free again while a test has the node down. Six clusters run at once, and other builds ran beside them.

| option | verdict |
|---|---|
| Try other ports when a node can't listen | Rejected on paper. By then our other nodes may have asked the stranger on that port to let them join, which spoils its test too. |
| One counter in the process | Built first. It separates the tests of one module, but not a `cluster up --port 0` that they start, nor a second build. |
| Blocks of 32, each claimed by listening on its lowest port | Won. The kernel is the lock, and releases it however the process ends. |

The `cluster up` command ends, and its claim with it, so such a cluster's ports were open to others while it was
stopped. It now leaves a link to its plan in the temporary folder, and the block counts as taken while that link resolves.

## A saved data folder

**Problem.** A node's advertised address is its identity, so a folder that is kept in git belongs to one address for ever.
A fixed port would make two builds on one machine collide, and rewriting the address would test a folder that no version
ever wrote. The saved node advertises a name, and each run maps it to a random loopback address through
`jdk.net.hosts.file`.

The archive has one node. With three, two sound replicas would refill one that a new version misread as damaged, and the
test could pass on lost data. The first generator waited for ever for a split: a bucket's size counts only the newest
version of each key, after the client has packed it, so it was less than half of what had been written.

## Ports of outgoing connections

On a two-core VM, `CrashTest` could not restart a node: its port was in use. That machine gave outgoing connections the ports from 16,384 on, and local clusters took
theirs from 20,000, on the belief that those start at 32,768. Clusters now take 10,000 to 16,367. The test is unchanged.

## Power cuts, and checks that are run by hand

`bin/power-loss NEW_FOLDER`, as root, gives each of four nodes a file system on a loop device, and runs `chaos --load-only`
and `bench crawl` against them with small buckets, checkpoints and retention. By turns for one node and for all, it
freezes the processes and shuts their file systems down, which drops unwritten pages and the uncommitted journal. It
fails if an answer is wrong, a commit is lost, a node calls its disk damaged, or the cluster does not get healthy again.
`RUN_SECONDS`, `NODES`, `FILE_SYSTEM` and `PORT` in the environment change the run.

What has reached the device is kept. So this does not imitate a drive's own cache or a torn sector, and would not notice
a missing `fdatasync` after a direct write into an old segment. `SegmentedLogTest` covers torn writes.

```sh
# A disk that really fills. It needs root, for a file system of its own.
unshare -m sh -c 'mount -t tmpfs -o size=400m none /mnt &&
  SMALL_DISK=/mnt mvn -Dquick -pl storage -am test -Dtest=FullDiskTest'

# The CPU that the rows cost a crawl commit, and the cost of a log append. Both delete the folder afterwards.
bin/lhstore --version
java -cp build/current/lhstore.jar:storage/target/test-classes io.lhstore.storage.RowsBenchmark /tmp/rows 8 512 3
java -cp build/current/lhstore.jar:storage/target/test-classes:core/target/test-classes \
  io.lhstore.storage.log.LogBenchmark /tmp/log
```

One test has Python and Java workers update the same keys through splits and kills, under the history checker. In another they share a queue and observers. For a longer run of both:

```sh
LHSTORE_MIXED_ROUNDS=20 bin/test-python -k 'history or each_page' -rP
```
