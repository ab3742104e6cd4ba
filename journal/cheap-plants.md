# All planted bugs in minutes

`bin/plants` had 246 plants and had not been run whole since 0.4.0. It took them one at a time, with a Maven build for each. Two thirds named no test, and so met up to 1,500 seeds before any script.

On the product code of 9d063ddd it caught 248 of 248, ten of them by seeds. That took 12 minutes with 8 threads, on a machine with a load of 60 on 32 cores. The old script was not timed.

## What changed

- It builds once. For each plant, `javac` compiles only the patched files, which go in front of the class path. A constant that other files have inlined stays as it was there: that could cause a miss, but no false catch.
- JUnit's console runs the tests, and its JVM is ended at the first failure. Plants run in parallel.
- A plant names the test method that catches it. Seeds and then all scripts remain as the fallback.
- Whatever caught a plant must pass with nothing planted. That replaces 1,500 clean seeds beforehand, and covers tests too. It at once exposed a new test that failed either way.
- A plant that does not compile says so. `lease-no-wait-for-inherited-lock` had stopped compiling unnoticed.

Naming a seed was not tried: any change to the code deals every seed anew, whereas a script keeps its meaning. The few plants without a test fall to one of the first 20 seeds.

A mistake on the way: after `grep < <(java ...)`, `$!` is not that JVM, since Bash starts it in grep's own process. The JVMs ran on to their tests' end.

## What got past

These survived the tests of their area and 12 to 132 seeds. The whole search was not run for them. None was dropped.

| plant | why it got past, from reading | now caught by |
|---|---|---|
| `flooded-store-goes-direct` | Its test's store had only 20 transactions at work, against a limit of 16. Now it has 32. | `PermitsTest` |
| `sweep-stops-within-lease` | Probably because a stopped sweep now also waits for its ledgers, which in the old test outlasts the lease. | `SweepFaultsTest` |
| `recovery-drops-verdicts` | The scripts check the report, and a plan keeps its predecessor's report in any case. | `RecoveryPlansTest` |
| `trust-covers-emptied` | A node refuses to trust a disk that is wholly empty before Raft's own check is reached. | `LeaderTest` |

The last three tests check the rule itself, and not a wrong answer that would follow from breaking it.
