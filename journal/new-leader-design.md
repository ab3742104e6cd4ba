# A bucket's new leader: the design

**This is the plan as it was written. [What was built](new-leader.md) differs.** It rests on a design study's prototype and on reading today's code. Figures marked *E* are estimates.

## The problem

0.6.0 spends about 165 µs of a `crawl` commit in loops and sockets. [Three](bucket-path.md) [tries](flat-path-so-far.md) at [tuning](flat-path.md) gave a tenth.
The prototype replaced all between the sockets and Raft, took 62 to 67 µs there, and peaked at 29,600 to 37,700 commits a second against 14,800 to 17,100.
It has no replay, change of leader, split, lease, expiry, admission or observer. **Each 20 µs that those add on the loop cost it a fifth of its rate.**

A commit is 13 requests: 3 gets, 5 prewrites, the decision and 4 secondary commits. Today a lock is a `Request`, a `RoutedCall`, a `Cell`, a `Command`, a `BucketCommand`, a `HeldLock`, two waiters with their lambdas, an `Outcome` and a `Version`.
It is to be one object.

## What stays

`Tenure`, `Lease`, `KeyBounds` and `ReadMarks`, `Verdict` with its table, `Silences`, `KeptOutcomes`, `Entrance`'s modes, `DoubtCheck`, `Turns` and `LoopShare`. They hold the rules, and cost little.
What goes is `Cell`, `CellTable`, `Cells`, `Batch`, `Proposals`, `HeldLock`, `EntryWriter`, and the bodies of `Gets`, `Prewrites` and `Primaries`.
Each `Plants.isOn` in those marks a rule that a test guards. Move the [switch](plants-as-switches.md) with its rule: `bin/lint` fails if one is dropped.

## Data

```
Lock                        one for each lock, on every replica; about 96 bytes
  bytes, at                 its block: a slice of a frame, of an entry, or its own array
  number, start, commit     commit is 0 while it is held, and -1 once it is rolled back
  lockedIn, endedIn         the log indexes of its two entries; 0 until there is one
  hash, older               leader only: XXH3 of the key, and the next lock in that chain
  lockedAt, extra           leader only; extra is null unless somebody waits: waiters, wanted, askedAt, pins
```

- **By number, on every replica:** an array for each bucket, indexed by `number & mask`, which grows by doubling and shrinks when idle. A lock whose slot is wanted again moves to a map of *lasting* locks. That map also takes the numbers above 2³² that `Bucket.salvage` makes.
- **By key, on the leader:** chains through `Lock.older`, newest first, from an array of heads for each tenure. Seed the hash for each process, from the node's random source: today's `ByteString.hashCode` lets a client choose collisions.
- **An ended lock stays in its chain** until the rows show `endedIn` and no pinned read is older. It is then today's `Cell.Outcome`. A rollback marker without a lock is a `Lock` that is born ended.
- **Unlinking** goes by a queue in the order of `endedIn`, once for each write of the rows. The prototype never unlinks, and cuts chains at its ring's tail. But one lasting lock stops a tail, and it had none. Try that form only if the profile shows the unlinking.
- **By order,** for listings, rechecks and sweeps: none while a bucket has at most a slice of locks, which are then filtered by position. Above that, a tree of the keys, built in slices and dropped at half a slice, as in `CellTable`. Today's first sort takes up to 16 slices in one turn; don't copy that.
- Turns move to a map of their own, which is looked at only if it is not empty.

There is one table for all kinds of keys. The prototype's side table for lasting locks would need a second lookup for each get, and a second copy of each rule.

### No lock keeps a frame alive

A block stays a slice only if its frame or entry has at most 64 KiB, or the block is seven eighths of it. Otherwise it is copied when it is taken.
At each heartbeat, the locks that were taken before the last one and are still slices are copied out, in slices of work. A cursor over the numbers finds them.
So uncounted bytes are at most what arrived in two heartbeats; count a frame's whole size against `RequestRoom` until then.
Direct clients let secondary locks linger for up to a second, so theirs get copied cold: [that was the catch before](flat-path.md#what-each-design-could-gain). If it shows, copy from the entry while it is hot.

## Records and entries

A driver sends a lock as a *block*. The leader checks its lengths and its key once, and copies it into the entry unparsed. Numbers are little-endian.

```
block   start 8 | key length 2 | primary length 2 | footprint length 1 | value length 4 | key | primary | footprint | value
        A primary length of 0 means the key itself. A value length of -1 is a deletion.

entry   0x00 | version 1 | Unix millis 8 | first lock number 8 | records...
  LOCK      1 | block                             its number is the next
  COMMIT    2 | number 8 | commit 8
  DECIDE    3 | number 8 | commit 8 | excusal 8
  UNLOCK    4 | number 8 | start 8                leaves a rollback marker
  MARKER    5 | start 8 | key length 2 | key      a rollback with no lock
  OTHER     6 | length 4 | a protobuf Command     splits, fences, leases, restores, observers, doubts
```

No protobuf message begins with a zero byte, so the first byte tells the two forms apart. The millis replace `Command.millis`.
Each lock repeats its primary, as today. `Limits` and the stand-in already bound that.

A protobuf `Request.Prewrite` is turned into a block at the door. That serves 0.6.0's clients and keeps one leader. It also lets this step land before the drivers change.

## Serving

Once for each bucket and turn, at its first request, the leader works out a small *pass*: the mode, the lowest snapshot (safe point, horizon), the highest (lease's end, what `isNoted` has), the lowest start for a lock (fence), the bytes that admission allows, the excusal, and whether any doubt, turn or observer exists.
Anything that changes one of those drops the pass. While the mode is `SERVING`, a request is then a few comparisons.

A request that the pass does not cover, or that must wait for anything but its entry, gets a `Call` and goes through `Entrance` as today. **Both ways end in the same methods of the table.** The short way never refuses: it only declines.

| request | does |
|---|---|
| Get | Leaves its read mark, walks the chain, and reads the rows at once or in a batch. It waits for a held lock with a lower start whose `lockedIn` is applied, and for a decision that is not applied. |
| Prewrite | Finds its own lock and answers again, or a conflict. If `KeyBounds` allows a later write, it reads the rows, pinned. Otherwise it links a `Lock` and appends the block. |
| Decision, check | Finds the trace and asks `Verdict`. |
| Secondary commit | Appends 17 bytes. It names its key, since a lock's number is not unique across a split or a recovery. |

**Answers queue behind their entry,** in one array of longs for each tenure: entry, kind, where it goes, the sender's id, and the lock. When the applied index moves, a loop writes them into the peers' and clients' buffers. A tenure that ends answers them all with `RETRY`.

Traps, each of which the prototype has or a plant guards:

- The read mark in a prewrite's answer is taken **when the answer leaves**, not when the lock is taken. The prototype has this wrong.
- No lock is acknowledged before earlier leases are over, an inherited one included. Until then the queue does not drain.
- A conflict or an outcome is told only once the entry that shows it is applied.
- A repeated request gets the first one's answer, also after the lock has ended and left the table. The prototype's wrong answer under overload came from repeats.
- The queue's length counts against `RequestRoom`, and a call that waits a second is sent back, as today.

## Applying and replay

One reader walks an entry, for followers, for a replay, and for `salvage`, which differs only in leaving primaries undecided. `LOCK` makes a `Lock` over the entry's bytes. `COMMIT` hands the `Lock` itself to the rows' batch, and the writing thread makes the version from its block. A block never changes, but copying out replaces `bytes` and `at`, so it skips ended locks.

The leader's locks exist before their entry is applied. So it applies its own entry by a list of those objects, as `Tenure`'s shortcut does now. The applied state must never show a proposal: a lock is in the array by number only from `lockedIn` to `endedIn`. When a tenure ends, its chains are dropped, and what it had proposed is read from the log like anybody's.

Apply on the loop. The prototype measured 7 µs more there and 1 µs in all, and checkpoints, splits, observers and `clean` all need the applied locks.

Checkpoints and snapshots keep `BucketState.locks` as protobuf `Command`s. They are off the path, and every release's stored state then opens by one reader. `Bucket.locks()` has six users, which can take a view of the block.

## Taking over

As today, in `Mode.TAKING_OVER`: link the bucket's `Lock`s into new chains, a slice at a time, with ages from `Silences`. Nothing is allocated or compared. Renewals pass meanwhile, and all else waits.
Several locks on one key, which a recovery can leave, are simply neighbours in a chain, and the oldest is the one in force. `TakeOverTest` and `TakeOverFaultsTest` must pass unchanged.

Followers could keep the chains too, for about 1 µs a commit (*E*), and take over at once. Do that only if failover times ask for it.

## Splits and leases

A split ends the tenure, so no chain or queue survives it. Applying it moves the upper half's `Lock`s to the child's array, with their numbers. Today that passes all locks in one turn, and so do a checkpoint, `Bucket.clean` and `LockMemory.bytesByStart`. Keep the bytes and the count for each start as locks come and go, and the last two need no pass.

`Lease` is unchanged. `covers` has side effects, so call it once for the pass with the turn's first snapshot, and again only for one above the lease's end. `surrender` still comes before a split's entry.

## Observers, sweeps and recoveries

`KeyKind.of` is one byte's test. An internal key takes the long way, through `LockHook`, into the same table. `Pending` hears of each lock, end and commit as now, but only if the bucket has an observer: make that one flag, and give it the key as a slice.
`Sweeping.hidden` and `DoubtCheck` matter only after a recovery, so a bucket that has either declines its gets. `Resolver` works on `Lock.extra`, and on the cursor that already finds the lasting locks, in place of its sweep over all.

## The upgrade

Below feature level 7, the leader writes protobuf entries from the same `Lock`s, in a writer of about 60 lines (*E*), which goes with the next release. The reader of protobuf entries stays for good, and turns each `LOCK` into a block.
Peers and clients get flat records only once their frames say level 7. A reader that meets a bad length closes a client's connection with a clear error. In an entry it is damage. Fuzz both.

## The loop's budget

For a commit, summed over three nodes, with the machine of the study. The prototype's 62 to 67 µs include 35 in the kernel.

| | µs (*E*) |
|---|--:|
| The prototype | 65 |
| Applying on the loop | 7 |
| Passes: about 3 buckets' turns, and 13 comparisons | 2 |
| Unlinking, and copying out | 2 |
| Counters, and hot rows sampled one in 16 | 2 |
| Footprints, pages of outcomes and observers' flag | 2 |
| **Limit** | **80** |

That leaves nothing over. Measure the loop threads' CPU for a commit at a fixed rate after each step, and stop at a step that breaks its line.

## Order of work

Each step lands by itself, with the seeds and the switches passing.

1. `Lock`, blocks and the array by number in `Bucket`, under today's leader. Protobuf entries become blocks.
2. The flat entry: writer, reader, salvage, fuzzer, and the rolling upgrade.
3. The chains, in place of `Cell` and `CellTable`, behind the methods that `Scans`, `Rechecks`, `Turns`, `Resolver` and `Restoring` use now.
4. The queue of answers, in place of `Batch` and its waiters.
5. The pass, and a door for flat records that needs no `RoutedCall`. The drivers begin here.

Expect little from steps 1 to 4 alone: the study measured the leader only together with the driver, and found the cost in the layers that step 5 skips. Agree on the flat requests first, so that the driver can be built beside them.
