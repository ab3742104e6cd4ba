# A mend crawls beside a replica that is behind

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on three real nodes.

**How it showed.** 1,950 values on the leader were mended at two a second, while a follower waited for a copy.

**Cause.** Whoever had been heard last was asked first, and a replica that is behind holds each question for an election period. An export also went through all changes of the holes again for each lost value.

**Fix.** Whoever last gave no current, sound rows is asked last. An export passes each change once.

My first try asked the last donor first. It passed my test, and the script still mended only 172 values in 131 s: the replica that is behind does give each value in the end, and so stayed the last donor.

**Test.** `LargeMendsTest.norIsOneThatIsBehindAndGivesItsValuesLate` and `aReplicaThatGivesNothingIsNotAskedFirstForEachValue`. The export's part has no test of its own.

**Cost.** None.
