# Checks before 0.6.0

A model ran these. The machine's load was 50 to 140 on 32 cores. Three small fixes came after 631a9c6c: two of a standby's promotion, and [one of the bench](bugs/new-leader-delays-bench.md).

| check | commit | result |
|---|---|---|
| Seeds 0 to 19,999 | 808f8ab1 | 6390 showed [a crash](bugs/trust-that-commits-a-split-ends-node.md), and 11026 [a slow scan](bugs/unfixed-seeds.md). One seed was stopped unfinished. |
| Seeds 100,000 to 119,999 | 631a9c6c | 103306 failed, by [a mistake of the simulator](bugs/unfixed-seeds.md#mistakes-of-the-simulator). |
| 1,000 seeds of each special range | 6dd4f4ec | Passed |
| Planted bugs | 33073b6a | 363 of 365 were caught, and [the other two are now](holes-in-the-random-checks.md#plants-that-were-missed). |
| `chaos --loops 2`, 30 minutes | 631a9c6c | Passed, with 1,284,100 reads checked |
| `chaos`, one loop | 631a9c6c | **Failed** after 17 minutes, at that bench. No answer was wrong. |
| `chaos`, one loop, 30 minutes | 7e245a68 | Passed |
| Seeds 200,000 to 209,999 | 7e245a68 | Passed |
| `bin/power-loss`, on four crowded cores | 7e245a68 | **Failed** after 12 cuts, with no wrong answer in 37,000 reads and 226,353 checks. The overloaded crawl had 64 unknown outcomes. It asks for those only at its end, long after the script's retention time of 5 s, so its audit did not finish. |

## The recorded loads

A model that had written none of the code recorded 14 loads under faults, at 631a9c6c and 40ef9f77: about 150,000 commits and 1.7 million reads, 9 recoveries, and 77 copies of standbys and backups.
No answer was wrong, and no commit was lost outside a recovery's report. It found [a bench that never comes](bugs/no-bench-without-control-group.md) and [a node that ends](bugs/missing-value-file-stops-node.md).
It did not check scale, overload, memory limits, limited certificates' refusals, monitoring, two old disks, or expiry under wrong clocks.

Another model recorded five loads at ff2e1b40, after the last fix: 41,871 commits and 610,649 reads, none wrong. It found [misleading advice](bugs/stuck-disk-hides-restart-rule.md). A sixth run was stopped unjudged.

In two runs of three with commits of 4 MB into one bucket, that bucket was still moving 60 s after a node's restart, and about 2,000 third forwards were refused. Another tester saw the like once. The machine's load was about 110, and it was not traced.

## The testers' scripts

Of 279 scripts, 253 were right at 33073b6a.

| scripts | result | in their place |
|---|---|---|
| `full-follower-overrun`, `recovery-drops-observer`, `limited-reader-starves`, `backlog-fills-place`, `recovery-leaves-half-transaction`, `refill-repeats-observer-runs` | wrong | They are [known issues](../README.md#known-issues). |
| `advice-dead-end-snapshot` | wrong | It waits too briefly. See [its test](bugs/advice-dead-end-snapshot.md). |
| `given-up-start-stops-node`, `redefined-observer-gets-old-notifications` | not reached, then right | |
| `zone-lost-during-a-move-stops-buckets`, `recovery-drops-imported-page` | not reached: their set-up missed its moment | `MoveVotesFaultsTest`, `ImportFaultsTest` |
| `deleted-keys-stop-copies`, `released-hold-stops-queue` | stopped after ten minutes | Both were right at a200c062. |
| `damaged-blocks-refill`, `two-damaged-logs`, `late-drain-undoes-undrain`, `two-nodes-get-one-id` | not reached | [These tests](changed-tests.md) |
| `damaged-loop-empties-its-sibling` | not reached: the node notices no damage | `LoopsTest` |
| `rescue-trusts-cut-manifest` | not reached: nothing is set aside | `RescueTest` |
| `resumed-import-doubles-additions`, `import-undoes-later-commit` | not reached | `BulkCommandsTest`, `ImportFaultsTest` |
| `paused-node-serves-revoked-certificate`, `filtered-reader-skips-other-keys` | not reached: the fix refuses a step | `RevocationTest`, `FeedTest` |
| `conflict-of-a-run-names-hidden-row` | not reached: no run conflicts | `RightsTest` |
| `archive-crashes-on-other-processor` | needs an emulator | The bundle's check in `.ci/run` |
| `limited-worker-takes-others-work-in-upgrade` | mixes nodes with 0.4.0, which this release doesn't support | None |
