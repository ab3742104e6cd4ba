# Scans: stretches of one page

## The problem

`scan` and `export` did about 450,000 keys a second, and storage was the suspect. In a profile the rows took 1 µs a key, a third of the servers' CPU. But the times of the nodes' threads and of the client's network thread
added up to the time on the clock, so nothing overlapped.

The client read 16 of 256 stretches ahead, but only by 256 keys each. The rest of a stretch came one page after another, since a page says where the next begins. On a large store that is all of it.

## The change

A stretch is now about a page long, so the 16 that are ahead are 16 pages. The first ones are a 32nd of a bucket. One that needed a second page halves those to come, and a short one doubles them.
The bound on memory is the same, and the requests are of the old form.

[The script](scan-ahead.sh): 4 million keys of 96 bytes, three nodes and the command on eight cores, both builds at once, on a host that was short of CPU. Seconds, with the command's start:

| | `export` | `scan` |
|---|---|---|
| 0.4.0 | 22.1, 17.9, 13.9 | 15.1, 14.7, 17.8 |
| now | 12.2, 9.7, 9.6 | 10.0, 7.8, 6.7 |

That is 1.8 and 1.9 times by the medians. The client's CPU is as it was, 9 to 10 s. On four cores that the nodes and the command filled there was no gain: 10.0 s against 7.7, though the new nodes had just been started and the old ones were warm.

A page's large values are also [announced to the disk](own-lookups.md#how-to-read) 64 keys at a time, and wide scans leave the block cache alone. Neither was timed.

## What is left

The command formats on one thread, at 0.9 µs a key. Neighbouring stretches are in one bucket, whose node makes two pages at a time. `--part` gets round both.

## An independent check

A model that had no part in this checked 68d71c84 on five nodes, with rows of 20,000 columns and 100 values of 800 KB among the keys.

- An export beside an import, during which 57 buckets became 132, gave each of its 260,100 keys once.
- An export of 560,100 keys with a heap of 64 MiB was the same, byte for byte, as one with the default.
- With two nodes killed, `--skip-unavailable` named the same 20 gaps as 0.4.0's client, and gave exactly the keys outside them, in order. With a timeout of 1 s it took 22 s against 16, in one run side by side.
