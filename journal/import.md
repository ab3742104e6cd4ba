# Importing in one phase

## The problem

`import` of small keys was the worst gap: 130,000 a second, at 25 to 30 µs of the servers' CPU each. It sent transactions of 1,000 scattered keys, so each key had a prewrite, a lock,
a commit, two answers and two commands in the log. The aim was four times the rate, and more with `--part`.

**It is 2.7 times as fast, and servers and importer need half the CPU. So the aim is missed. That it scales with `--part` is not shown.**

## The design

An import's writes are blind, and need not commit together. So the importer sorts a batch, and sends each bucket a *page*. The leader asks the oracle for a timestamp of its own, and logs the page as one command.
It is a transaction like any other to observers, feeds, backups and the history checker. [The rules](#the-rules) are below.

| option | why it lost |
|---|---|
| A restore's `Load` | It needs a closed, empty bucket, and notifies nobody. |
| The importer brings the commit timestamp | A page may queue for 100 ms. Any scan in that time, such as a feed's, would refuse all of it. |
| No start timestamp, since the writes are blind | A copy that was delayed could undo a later write, long after the import had ended. |
| Record a page's keys in the node's table of recent writes | With 50,000 keys in flight a fifth of its slots would be taken, and so a fifth of the keys refused. `RecentPages` has their hash codes instead. |
| Wait for locks that are in the way | One dead worker would hold up a whole page. Leaving the key out needs no new rule, and a transaction is the fallback for old nodes and full disks too. |
| Name the first key of another bucket, as a load does | This was built first. But answers to a limited certificate may have their keys changed, and the importer would then have taken the rest for written. It now gets only indexes. |

The price: if a page's answer is lost with its leader, the importer can't tell whether it committed, and writes it again.

## The result

Five million keys of 114 bytes in scattered order, into a new cluster of three nodes on six cores, with four more for the importer. 0.4.0 and the new code ran at once, on an otherwise idle machine. [The script](import.sh) has the commands.

| | 0.4.0 | now |
|---|---|---|
| Seconds | 36.3, 33.7, 31.5 | 13.1, 13.3, 11.0 |
| The servers' µs a key | 32, 28, 27 | 15, 15, 12 |
| The importer's | 8.3, 7.9, 7.5 | 3.8, 3.8, 3.5 |

0.4.0 left a quarter of the cores idle, and the new code fills them. Alone on that machine, an earlier build took 12.7, 7.7 and 7.6 s for three million keys, and 5.8 to 6.1 s the third time on the same nodes: 510,000 a second.

Six million keys of 18 bytes took 19 s against 58, on four busy cores, once.

**Beside 3,000 crawls a second,** whose p99 was 11 to 20 ms, it became 34 to 102 with 0.4.0's import. With the new one it was 112 and 116 for two seconds, and then 24 to 42. They imported 124,000 and 184,000 keys a second. That is one run.
Nodes tell the importer that transactions are running, and it then keeps to batches of 1,000. Before that rule, one run on a very busy machine had nearly twice 0.4.0's p99.

**Parts.** Nine nodes on 20 cores took 9.6 s with one importer, 7.8 with two and 13.1 with four, once each. They shared one disk, which got about 1 KB a key, or 500 to 600 MB/s. That is near its limit, so this needs separate machines. Why four were slower was not traced: in another run with four, no key fell back to a transaction.
Every part parses the whole file, which took one thread about 1 µs a line and would have capped all of them at a million keys a second. So a file is now parsed in chunks, on up to eight cores. That was not timed alone.

## Against the floor

µs a key over three replicas, in a second import of three million keys, on a busy machine:

| | 0.4.0, in a first import | now |
|---|--:|--:|
| The loops | 15.5 | 2.8 |
| The log | 3.1 | 0.7 |
| The row writer | 4.6 | 1.7 |
| Drains | 2.6 | 1.7 |
| Flushes and compactions | 1.8 | 3.1 |
| The JVM's compilers | 12.5 | 2.5, and 7.0 in a first import |

Four times would be 10 µs on six full cores. Warm nodes are about there. New ones spend 7 s each on compiling, whatever the size of the file. A bare program that only writes tables [needs 3.9](restore-speed.md#the-roofline),
and the way there is closed: [RocksDB ingests no such table](rows-again.md#what-lost).

## Wrong guesses

- That the importer would cost nothing once it sent few requests. With an object for each key in flight, a fifth of its CPU went to copying them in collections. One run of bytes for a batch halved that.
- That cutting the loops' part to a fifth would make it four times as fast. They were only two fifths of the cost.

## Tests

The seeds mix pages of one key into all their faults, since the checker can't judge a page of which an unknown part was written. `ImportFaultsTest` has pages of several, and three plants.
On real nodes of 512 MiB with TLS and buckets of 2 MiB, 900,000 lines with repeats, deletions, a wide row and large values were imported while the importer and then a node were killed. The export matched.

## The rules

`import` sorts its keys into *pages*, one for each bucket. The leader takes a commit timestamp itself, and logs the page as one command, with no locks. It leaves out each key that is in use,
may have changed since the page's start, or was read above that timestamp. So a late copy undoes nothing, and the importer writes the rest again, in the end by an ordinary transaction. Readers wait until the rows show the page.

From 0.6.0 on, `import` uses ordinary transactions again.
