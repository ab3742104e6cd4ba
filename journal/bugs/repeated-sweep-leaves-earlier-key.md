# A repeated deletion left a key that was written before it

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on real processes. A `delete` was sent, a key committed, and the same command was sent again. It exited with 0, and the key stayed.

**Cause.** `Sweeps.start` joined any running sweep with the same task. That one spares what was written after its own order. Rewinds, backfills and dry runs were joined the same way.

**Fix.** `start` waits for the earlier sweep, and then submits its own, with the timestamp that it took before the wait. So it spares what was written while it waited.
It joins only a deletion or rewind that was ordered after it. If the earlier sweep is stopped or fails, so does the command.
A repeated command thus no longer means "only wait", and `sweeps --wait ID` does that.

| option that lost | why |
|---|---|
| Stop the first, and begin anew | Its command fails, and a script that repeats itself never lets one end. |
| Raise the bound of the running job | Recoveries, refills and imports all take a job to have one timestamp. |
| Take the timestamp after the wait | It deletes what was written in those hours. |

**Costs.** A second pass, and `start` can block for as long as the first takes. If the control group changed its leader during the wait, it can't rule out an import since that timestamp. The second deletion is then refused, with exit code 2.

**Test.** `RepeatedCommandTest` keeps the first sweep at a lock, and failed without the fix. The refusal after an election has no test.
