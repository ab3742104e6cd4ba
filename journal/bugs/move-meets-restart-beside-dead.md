# A move stopped its bucket when a node restarted beside a dead one

**Group.** A rule missed a path or another feature.

**Found by** a random script in the simulator: drain or add a node, kill one within 0.3 s of the first move, stop another cleanly within 6 s, start it, and demand a leader for every group.
It had four or five nodes of one or three loops, and splits in a quarter of the runs. 8 seeds of 200 failed. `lhstore chaos` passed twelve such restarts on the same code, since few of its moves meet one.

| cause | fix |
|---|---|
| [Moves waited](clean-stop-before-the-bench.md) only until the restarted node was heard. A learner's promotion then ended the bench before that node was proven, which left two proven voters of four. | The voters of a benched group stay until all of the pair are proven, and for 5 s after a restart. |
| A move between two loops of a process shares a vote, and such a group is never benched. So the stopping node did not wait for it. | Such a move goes on during a stop, and the node waits for its end and for the bench. |
| That move could not end if the outgoing loop led, and the table's next leader was the dead node or the stopping one. | During a stop it hands over to any voter that stays. |

**A wrong guess.** The leader's record and the node's beats are not enough to tell a restart. A process that was back within 0.3 s still counted as beating and proven when its first frame came.
With only those signs, and only the first fix, 5 seeds of 400 failed.

**Test.** In `BenchFaultsTest`, `aMoveLeavesTheBenchAloneUntilTheRestartedOneIsProven` and `aCleanStopWaitsForAMoveBetweenLoopsAndThenForTheBench`. Each failed on six seeds of six without the fixes.
With them the random script passed those 400 seeds, and 300 that change the replicas between three and five.
No test in the suite has the restart within 0.3 s on its own.

**A crash** was not covered by that. A move that kept a dead voter had no bench from the promotion on, and a move between loops could begin none.
Now [a bench lasts through a move](../shared-votes.md), which also replaced the second and third fix above. `aMoveThatKeepsADeadVoterOutlastsACrash` and `aMoveBetweenLoopsOutlastsACrashBesideADeadNode` were expected failures until then.
