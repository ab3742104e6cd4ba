# Parked notifications

A model made this change. Only the chosen design was built, and the others lost by reasoning.

## The problem

A run ends its notification in the key's bucket, and writes anywhere. If that bucket comes back from a backup, or with a survivor that missed the run, the notification is pending again.
A model tester's refill ran 491 of 1,000 a second time. A scripted survivor did the same, which nobody had reported. An observer that counts or appends is then wrong, silently.
[Nothing tells](beyond-any-fix.md#runs-that-are-repeated-or-lost) which of them have run, and whether a repeat does harm depends on the function. So the operator has to choose.

## The design

A notification that came back is moved to a second observer, `NAME (parked)`, which no worker runs. A user's name has no space, so none can collide.

- The rebuilt state, or the entry that opens a refill, has a timestamp. Until all notifications below it are parked, the bucket hands out no work and lists none for a backup.
- The leader parks those in memory first, and then goes through the shelf in pages. It waits for the recovery's end, since that commits old locks, which notify and end runs.
- To run them is to run a worker on the parked observer whose function triggers the real one. That is one transaction for each, so it can be cut short and repeated. To drop them is to drop that observer.
- Buckets report them apart from what is pending, so `awaitIdle` does not wait for them, in 0.6.0's clients either. `status --check` fails instead.

Nothing is parked if the survivor provably has every commit, or if a refill is of all buckets: then no run has left a trace.

| option | why it lost |
|---|---|
| Leave the backup's notifications out | What the runs wrote in the lost bucket is gone too, and some never ran. That trades repeats for losses. |
| A new kind of internal row | Counts, splits, backups, restores and standbys would each need to learn it. An observer has all that. |
| Rename them as a refill loads them | It was the first plan, and is simpler, but does nothing for a survivor. |
| Park each when a worker asks for it | The report could give no number, and more would turn up after the operator had chosen. |
| Hold back only the old ones meanwhile | One that gets a new change would have to be offered again, but not while it rests after a failure. The pass is short. |

## Traps

- A snapshot's list of observers was cut at 64, which would have left parked ones out of a backup without a word. They count against no limit.
- A combiner's notification can't be parked: its queue is searched after every recovery, and any fold takes all that is there. So the additions that came back are [keys in doubt](what-a-lost-bucket-gets-back.md#keys-in-doubt), and the fold is refused until they are kept or deleted.

## What is left

- A notification is lost with the write that caused it. A trigger can be lost alone, and its transaction's other writes are then torn.
- A change of a key before the parking merges with the old notification into one run. That run was due anyway.
- A recovery below feature level 7 parks nothing, nor are the ledger's pages from before 0.4.0 parked in a survivor.

## Checked by another model

On real processes with TLS, a survivor came back with 21,260 notifications of 64 observers, one with the longest name. All were parked, and neither release's Java workers nor Python's `await_idle` minded them.
A backup, its restore and a promoted standby kept those that were still parked. After `--run`, each ran once.

Without TLS, `--run` was killed halfway, the cluster was recovered a second time from a node that had missed it, and `--run` was killed again. In the end each of 12,000 ran once.
A combiner's 20 revived additions were refused, and after `doubts keep --all` were folded once.

It fixed [a refusal that came too late](bugs/refused-client-unparks.md). Python's `definitions()` now leaves out `NAME (parked)`, which its other calls neither show nor take. That has no test, but was seen on those processes.
Java's still shows it, as documented. The `observers` command of 0.6.0 shows it with a backlog of 0.

Not tried: a second recovery in the middle of the parking, a backlog beyond 20,000, a rule that matches no key, and a refill's old table outside its own test.
