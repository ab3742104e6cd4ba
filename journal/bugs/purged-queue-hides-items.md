# A purged queue hid new items

**Group.** A record was missing or forgotten.

**Found by** a model tester. A queue of 128 rows was purged with `delete --row-prefix frontier#`. Its producer went on, and a worker that opened it by name got about 120 of 1,000 new items. `is_empty` then said true.

**Cause.** The number of rows is an ordinary key, which users read only when they opened the queue. The purge took it, and the next opener made it anew with 16.

**Fix,** for queues and indexes, in both languages:

- Every snapshot or transaction that uses one reads the number once, and is refused if it differs.
- A transaction that writes stores the number again if it is gone. Python's writes can't await, so it does that just before the commit.
- An opener that finds no number samples all 1,024 possible rows, and is refused if its number would hide what they hold.

**Options that lost.** Sweeps could spare the key, but then a finished deletion would leave a row's name behind, and take a user's look-alike key for ours. A reserved row would break stored queues, and the rights of limited certificates.

**What was left.** These guards leaked in five ways, so [sweeps now spare the key](add-across-purge-hides-items.md) after all.

**Tests.** The three of `FailedCallsTest` about a deleted number, and their twins in `test_failed_calls.py`. All failed without the fix.

**Cost.** One more read, of a key that all users share, in each transaction that uses a queue or an index. Creating one takes 1,024 listings. Writers that restore the number at the same moment conflict once.
