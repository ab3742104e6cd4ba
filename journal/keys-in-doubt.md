# Keys in doubt

## The problem

A recovery gives up writes. Until 0.7.0 it then served what was left as if it were sound: half of a transfer (`100` and `40`, on real processes), or the old value of a key whose new one a reader had seen. It printed the first 100 keys
written in the time in doubt, nearly all of them sound. No code can bring the lost half back ([why](beyond-any-fix.md)). But it can find the half that is left, and refuse it.

## Telling a torn transaction from a whole one

| option | cost for each version | why not, or why |
|---|---|---|
| Refuse all that was written in the time in doubt | None | That is every write of the outage, in all buckets. It remains the rule for versions of 0.6.0. |
| Store the transaction's number of keys, and count versions by start | 1 byte | A design study's choice, and our first. It failed on paper: see below. |
| Each version names the next key's position, in a ring | 3 bytes | The one version that points into the lost range may have been cleaned up. |
| A Bloom filter or bitmap of 64 bits | 8 bytes | With 13 rows, about 18% of all transactions match any lost bucket. |
| **A footprint: the positions of the transaction's rows** | 0 for one row, else 3 bytes a row, and at most 48 | Built. Each version answers by itself. |

Only the last was built, so the others' faults are reasoned.

Counting needs all versions of a transaction, and clean-up removes one a minute after it is overwritten. The study would hold clean-up from the survivor's fence, but nobody knows that a replica is a survivor until the others are lost, and a backup
holds nothing. So after a refill from yesterday's backup, every transaction with one overwritten key would look torn. Counting also needs all of a day's starts in one place, and their list in the table.

With footprints, the table needs only a *rule*: these ranges, from this commit on. A leader tests the version that it has just read. Nothing is rewritten, so restarts, splits, moves and clean-up have nothing to lose, and one number in the table settles all keys.

We also weighed writing each doubtful key again, with a flag. That is one mechanism and no rule, but a range that is opened empty would have much of the cluster's data copied first.

## What a rule can't see

Three kinds of key get a *mark* in their bucket's replicated state:

- A torn deletion, which clean-up would remove, and which scans pass.
- A torn version that another transaction has replaced. In a bank, that one has carried the error on, and the sum is wrong with no torn version in sight. Clean-up has usually removed it by the time an operator acts, but the
  [commit markers](clean-up-beside-a-lost-bucket.md) that nodes leave beside a silent bucket now have footprints too.
- A lock that nobody can decide. It is still rolled back, and its value moves to the mark. The study kept the lock, which would have needed exceptions in the safe point, the resolver and restores.

The first two take one pass over every bucket's keys, the *review*. The rebuilt buckets serve no reads until it has ended, and none at an earlier snapshot: a reader that has seen one half must not see that the other is gone.
That reverses [an earlier choice](recovery.md#transactions-whose-primary-was-there) to serve at once. A review that finds nothing drops its rule.

## From when on

The survivor has some transactions of the time in doubt whole. It lists their starts before it is rebuilt, and the rule spares them. A version or a logged commit proves that all locks were there. Otherwise the locks are counted, for which
a footprint has 4 bits a row.

We first gave up on counting for transactions of over 16 rows, whose footprint is only a bitmap. An older test then had a sound transaction of 60 rows refused: secondaries are committed up to a second late, so a survivor with nothing but locks is usual.
Each lock of such a transaction now has a link to its neighbours by position (`LockChains`), which shows a gap at any level. That takes 9 bytes in the log and none in the rows.

That list must be short, and the time's start must not depend on clocks.

| start of the time in doubt | why not, or why |
|---|---|
| The leader's clock in its last lock | Clocks can be [ahead](bugs/doubt-starts-late-if-all-clocks-are-ahead.md). |
| The survivor's newest commit | Wrong: a commit timestamp is asked for while the locks are taken, so a late lock can have an older one. |
| The survivor's fence | Right, but it trails by the retention time, or by hours under a hold. |
| **A floor, 1 s below the bucket's newest commit, which leaders enforce** | Built. A prewrite's answer already has a timestamp that the commit must exceed, also for clients of 0.6.0. It is now at least the floor. Only a lock that took over a second costs a second timestamp. |

## On real processes

Six nodes, 16 buckets, and 12 Python threads that move money among 400 accounts and log each transfer. One run each, on a busy machine.

| loss | result |
|---|---|
| One node, and another 15 s later | Three buckets with nothing in doubt. All 894 acknowledged transfers were there, and the sum was right. |
| Two at once, while the survivor of one bucket had been down for 4 s | 48 torn and 9 undecided keys were refused, also to the clients of 0.6.0. After `apply --all` and `keep --all`, 7 of 250 log rows were missing and the sum was 39,997 of 40,000: accepting a torn key repairs nothing. |

`recover` took 9 s in both. The cost of footprints to a commit's CPU was not measured.

## What is left

- A torn version that was overwritten and cleaned up before the loss leaves no trace. Nor does a transaction that only read a lost write.
- False alarms: [the manual](../docs/recovery.md#keys-in-doubt) lists them.
- The review reads all keys, though the index of changes could spare it most. It has not been timed on much data.
- Marks count against no limit of memory.

## Checked by another model

It ran six real nodes with 16 buckets, while ten Python threads moved money among 300 accounts and logged each transfer in each of its rows. One run each, on a very busy machine.

| loss | result |
|---|---|
| One node, and another 20 s later | Four buckets with nothing in doubt. All 551 acknowledged transfers were whole, and the sum was right. |
| Two at once, while a third had hung for 2 s, with TLS | The 12 listed keys were just those that reads refused, with no false alarm. No half transfer or wrong balance could be read. The list outlasted splits and a crash of all nodes. Settling one by one and all at once worked. |

In the simulator it showed two of the author's worries to be real, and fixed them: [an open transaction](bugs/open-transaction-ends-doubt.md) and [a second recovery](bugs/second-recovery-loses-marks.md) could each end a doubt.
Seed 150 catches the plant `doubt-misses-torn`.

Older tests now keep all keys before they read. Their raw prewrites have no footprint, so they count as those of 0.6.0. That hid whether a transaction which a recovery completes is left in doubt: a new test shows that it is not.

Not tried: much data, a recovered standby or paused rules beyond their authors' tests, and a refill from a backup that has a torn version from an earlier recovery.
