# With relays, the control group hardly heard of disks

**Group.** A rule missed a path or another feature.

**Found by** a design study, by reading.

**How it showed.** Two old copies and a replica that lagged served the old value, with the control group up all the time. Their relays were down.

**Cause.** What a disk had synced was in the frame around a report, and a relay passes on only the report. The leader heard a node directly only just after its start.

**Fix.** Reports carry a [mark](../marks.md), which the control group commits.

**Test.** `VettingFaultsTest.norIfTheirReportsWentThroughRelaysThatAreDown` fails with the planted bug `marks-not-committed`.
