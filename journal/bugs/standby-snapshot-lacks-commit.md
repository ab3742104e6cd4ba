# A standby answered for timestamps between its snapshots

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** A transaction committed at the source at c. The standby, which was past c, gave the older value at c + 1.

**Cause.** All keys of a round commit just below its snapshot, so a timestamp between two rounds showed the earlier. The simulator's check compared such a read with that earlier round, and so agreed.

**Fix.** The job's record lists the snapshots that every bucket has copied, and only those are answered, to the exact timestamp. The refusal names the nearest two. Rounds from before feature level 6 are not listed, and are read as before until they are cleaned up.

| option that lost, on paper | why |
|---|---|
| Copy every version, with the source's commits | The source keeps only each key's last change for a feed. |
| Make a round's timestamp recognisable by its low bits | It needs no list, but one timestamp in a million would still get a wrong answer. |
| A marker row for each round | A split gives it to one half only. |
| Turn a time into the round before it | After a cut, that answer is older by the whole cut. |

**Test.** `StandbyFaultsTest.itAnswersOnlyAtTheSnapshotsThatItHasCopied`, which failed without the fix. The seeds now compare each read with the source at the very same timestamp, and failed too. `StandbySnapshotsTest` covers the list.

**Cost.** Times and ages, such as `--at 10s`, are refused at a standby. Each delta of its table has 8 bytes for each retained round, up to 4,096 rounds. Beyond that the oldest is refused, whatever the retention time, unless it is held or the oldest open one.
