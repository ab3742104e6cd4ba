# Turns on many long keys swamped the client's link

**Group.** Retries added to the load.

**Found by** a model tester, in [the fix for slow functions on many hot keys](slow-function-on-many-hot-keys.md), before any release had it.

**How it showed.** Ten threads on a link of 100 Mbit/s each wrote 1,000 long keys of their own, in a function of 5 s that met one conflict.
With keys of 1,000 bytes, Python sent 460 MB, and up to nine commits ended as unknown. With 4,000 bytes, Java committed none.

**Cause.** One conflict took turns on all the keys, whatever their bytes, and each key was sent again every 300 ms to renew its turn.

**Fix.** A conflict takes turns on all keys only if they have at most 64 KiB. That allowance grows fourfold with each conflict for which it was too small,
since a fixed one would starve a slow function on many long keys that are all hot. All ten now commit. Python sends 20 MB and Java 241 MB, as they do without turns.

The allowance first only doubled. A second model tester found that a function of 11 s on 200 KB of hot keys, or of 7 s on 1 MB, then ran out of its timeout of 30 s. Both now commit.

**Test.** `HotRowsTest.oneConflictTakesNoTurnsOnAMegabyteOfKeys` saw 17 MB without the fix, and Python's `test_turns.py` fails without it too.
`aSlowFunctionOnManyLongHotKeysDoesNotStarve` bounds the cost. `aSlowFunctionOnManyLongHotKeysCommitsWithinTheDefaultTimeout` fails in both cases with doubling.

**Cost.** A slow function on many hot keys runs once more for each step: four runs for 1 MB of keys, where it was two. With that many, one of over 10 s needs a longer timeout.
A slow function that meets three conflicts renews turns on a megabyte of keys, hot or not.

**Not built.** Holding back a round of renewals until the last is answered: it needs answers, and one silent node would cost the turns on all others.
So renewals still send 3.3 times the bytes of the held keys each second, also for a transaction that has earned a large allowance. Sixty threads with 55 KB of keys each all committed on that link.
