# One owner for admission, for kinds of key, and for a node's health

## The problem

Each of 0.4.0's fixes for memory and disk put its rule where the bug had shown. Nine classes in four packages judged whether work may go on, and a
quarter of `Prewrites` was about full disks and memory. Two counters covered most refusals, so neither said which limit an operator had met.
A restore's pages, the coordinator's room, the start delay and waiting workers were in no counter at all. The commit path is about to be rewritten for speed,
and permits and batch priorities will add rules, so the shape had to change first, and the behaviour not at all.

## Admission

`core.admission` has a class for each resource. Two doors lead to them: `Admission` as a request reaches the node, and `BucketAdmission` before a leader logs.
A `Claim` is a call with its `Priority` and its bytes, worked out once. A `Refusal` has a reason, a code and words. `Basics.refuse` counts it and makes the answer.

| question | options | chosen, and why |
|---|---|---|
| How many doors? | One, in the router; or two | Two. The router does not know whether this node will lead the bucket, and a bucket's verdict depends on its voters. A forwarded prewrite must not take a small lock's share on its way. |
| Where in the layers? | Below `replica`, reached through `Context`; or above it | Above. The memory for locks is summed over replicas, and a bucket's verdict needs its tenure. The one question from below, whether a snapshot fits, goes through `SnapshotRoom`. `Context` lost two fields. |
| A common `Budget` interface? | A list of budgets that each request passes; or plain calls | Plain calls. The budgets share no unit, and two of them queue where the others refuse. A list would cost a virtual call for each budget and request. |
| A yes | An object, or null | Null, so a yes allocates nothing. Words are made only for a refusal. |
| The reason on the wire | An enum, or its name | Its name. A client shows a reason that is newer than itself, and the name is the metric's label. |
| The old counters | Keep them beside the new one | Removed. The changelog says so. |

Only the chosen options were built. The others lost on paper.

The clients keep the last refusal's reason, and put it in the error that ends the call. A coordinator passes it on. A transaction that was turned back for memory
used to be told of a "conflict with another transaction", and now hears the cause.

`AnswerFlow` stays in `runtime`, and the limit on connections in `server`: they guard what the network holds, on its side. They name their reasons in the same way.

**That nothing changed** was shown by the simulator. With the same 300 seeds before and after, all 160 or so totals of its table (frames, commits,
elections, splits and so on) were equal to the last digit, but for the refusals:

| before | after |
|---|---|
| overload 58,827 | requests 29,188, lock_memory 22,778, backlog 6,222, replication 648: together 58,836 |
| disk full 6,361 | disk_space 6,369 |
| not counted | coordinator 695 |

A restore's pages are now counted too, which would explain the differences of 9 and 8. After that comparison, the two queues' tick joined the other budgets', which moves it within a tick.
Those seeds never met `disk_reserve`, `answers`, `workers` or `start_delay` as a refusal.

**Cost.** Both doors and the leaving of a small prewrite, five million times in a loop on a simulated leader: 14 to 24 ns, and 0 bytes once compiled. The interpreter
allocates 32 bytes, the size of the iterator over the followers in `Leader.isOutrunningFollower`. The old code was not timed. It looked the operation up four times, and kept its bytes in a hash map.

**It is not less code.** The guess was that nine judges would repeat each other. They hardly did: only the counting and answering, and `Loads`' copy of the rules for prewrites.
Product code grew by about 180 lines, without imports and comments. The reasons, their metric and the wiring of two doors cost more than was saved. What shrank is the commit path.

**What comes next fits like this.** A client's name and its batch flag belong in `Claim`, and a batch priority is a row of `Priority`. Fair shares are a rule of `RequestRoom`, which sees each
claim come and go. Permits replace or precede `StartDelay`, and travel by `Admission.sign` and `heard`.

## Kinds of key

Five classes each had tests for their own keys, and callers combined them: "internal, and not a trigger, and not a tally" meant a run's lock. `KeyKind.of` now answers for all.
Every reserved row begins with the byte `ff`, so an ordinary key costs a length and one byte. The old test for a stand-in cut a substring for any row of 16 bytes.

- The classes that make and read each kind stay apart, in `protocol`. A package of their own would have been in a cycle with `Keys.isValid`.
- A combiner's queues are no kind. They are users' keys, which scans and exports show.
- `Prewrites` asks `LockHook` about internal keys only. A backfill's check of its subject used to share one read of the rows with the trigger's own. It is now a second read,
  in the rare case that both keys may have changed since the start. Sharing the read would have taken a hook of four methods, and left the second key in `Prewrites`.
- A sweep names its primary in `Writes`, so `Commit` no longer tests each key for a tally.

## Health

`Health` is one ordered verdict. `NodeLoad.health` gives the control group's, and `Fitness.of` a node's own. The flag `strained` in a frame now simply says that its sender is not sound.
`SlowNodes`, `Absences` and `WarmUp` remain as the evidence: they run on different nodes and at different speeds, so one class could not hold them.

Two questions stay outside the verdict on purpose. The table takes leaders off a slow node even while it is also unfit, or clients would keep being sent there.
And whether a node takes replicas depends on its disk, not on what it may lead.
