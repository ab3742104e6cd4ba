# A rolling restart could stop all restore points

**Group.** No way round a silent node or a cut link.

**Found by** a model's recorded loads, as gaps of minutes under constant faults, and then by reading.

**Cause.** When the node that directs a continuous backup stopped, the job went to the next id. A restart in the order of ids stopped that node next, and so on through the cluster. Each new director also threw away the point that was under way.

**Fix.** The job goes to the node that started last, which has had its turn. A restore's does too. The next director goes on with the point, keeps its finished files, and then takes another at once.
A point that is resumed or has taken 10 s gets a hold of two minutes, so that its snapshot outlasts its director. Quicker points still cost no change of the table.

**Tests.** `ContinuousBackupFaultsTest.aRollingRestartStopsItsCarrierAtMostTwice` and `DamagedPointsTest.aPointThatAnEarlierTryHasBegunIsFinished`. No test has the hold.

**Still open.** `known-issues/points/restarts-starve-points.sh` kills one of three nodes as soon as the last is ready, without end, and each call of S3 takes 0.8 s.
These are single runs with `--every 1s`, on four cores of a machine at a load above 100:

| restarts | a call of S3 | points |
|---|--:|---|
| Each node once, with a clean stop, within 14 s | 50 ms | The first had its snapshot 14 s after the first stop. Then one came every 4 to 9 s. |
| Each node once, killed | 800 ms | The first had its snapshot after 68 s. |
| A kill every 5 s, without end | 50 ms | One in 100 s. Each director went on where the last had stopped. |
| A kill every 10 s, without end, beside another such run | 200 ms | None |
| A kill every 5.5 s, without end | 800 ms | None |

In the last, S3's log shows that no director made more than 13 calls. A point takes about 55 in a row: five claims of six calls each, and the catalog's readings.
A new director makes about 30 before it has published a point that was sealed already, and 11 of those only read the catalog, three times over.

**Why that is not fixed.**

| option | verdict |
|---|---|
| Read the catalog once, prune later, and publish a sealed point at once | By count, the longest step falls to 18 calls. The script still fails, and pruning must come first in a full place. Not built. |
| Claim by one conditional upload | [Some servers ignore the condition](s3-ignored-condition.md), and two directors would then undo each other's catalogs. |
| Keep a point's state in the control group | It could pass, but is a new protocol between directors, and changes the table several times for each point. |

Nothing is lost meanwhile: the feed keeps the changes, and the newest point's age has an alert.
