# Clean-up after a commit from the future

## The problem

Nodes up to 0.3.0 took any commit timestamp. A node's stamps never fall, and none is below its version's commit, so one commit at 2^61 puts all later stamps there. The floor followed
the safe point, and never reached them. Pruning erased dead values, but RocksDB drops a tombstone only below the floor, and value files are freed by it too. `ErasureTest` found a deleted
key's name after a day. Nodes now refuse such a commit, but one that is stored goes with every copy of its bucket, also to new nodes.

The floor can't simply be raised. A compaction would keep the far version, which no snapshot can see, and drop the one before it, which all of them read.

## Options

They were weighed by reading, and only the last was built.

| option | verdict |
|---|---|
| Drop the far version, or give it another timestamp | It was acknowledged, and replicas would differ. |
| Rebuild the folder once, with sane stamps | It needs room for the tables twice, and does not say where the far version goes. |
| Give the far version a far stamp, and leave the counter alone | A clear has the counter's stamp, and would not cover it. It does nothing for a counter that is already far. |
| Keep the far version, or the one before it, in a note | Every read, scan and export of old versions would have to look there. |
| Add an offset to the commits and to the floor | About ten places compare stamps with timestamps, and the far version still needs a place. |
| **Find by a pass how far the floor may go, and lift the far versions above that** | Kept. It stores nothing new, and a sound node only compares two numbers. |

The value cleaner already writes a version twice, so readers know histories such as P, P, F. Lifting turns P, F into that in one batch: F's entry becomes a copy of P, and F gets a new stamp.
It is right for any version, so "far" only decides what is worth the work.

## What is easy to get wrong

- **The time.** An earlier draft went by the node's clock. Under a hold, on a sound cluster whose oracle is ahead, it would have rewritten every recent version in each pass. The rows now also know the
  oracle's last answer, and the node asks again for as long as their stamps seem far ahead. At worst, the keys of the first calls after a start are lifted for nothing.
- **Large values.** A retired value file is freed when the floor passes its retirement, because only replaced versions point into it. P is such a version. So a lift writes the values anew.
  Without that, `spaceReturnsAfterAFarCommit` fails with a lost value.
- **A read that began before the lift** holds F's old stamp, which the floor may pass. It looks again if the newest version has changed. No test reaches that race.
- **A hold.** The floor stops below the first stamp whose commit the safe point has not passed. Without that, held versions were lost in the test.

## The cost

Only on a node with such stamps: a pass reads all tables, at 8 MiB for each call of `erase`, and begins at most 32 times in `erase-millis`. Space returns after the next pass, and not
while an export is open. Each far key costs a drain in each pass. Not measured.

## Limits

A pass [hurries when it is late](bugs/far-commit-pass-too-slow.md). Above about 300 GB of tables that is not enough for the default deadline, and health fails. Values do not wait for the pass.
All far versions of one key go into one batch, outside the heap.
