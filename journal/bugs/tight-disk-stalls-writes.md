# On a tight disk, overwrites of pages stall most of the time

**Group.** Disk space was not counted or not freed.

**Open.** Seen by the author of [the benchmark with real pages](../real-pages.md), and traced by a model tester.

One node on a tmpfs, with 30,000 pages that take 1,275 MiB, was offered 200 commits a second, which write about 10 MB. These are single runs on crowded cores, and every answer was right.

| disk, and its reserve, in MiB | retention time | timeout | commits a second | seconds with none | the longest stall |
|---|--:|--:|--:|--:|--:|
| 1,950, 128 | 5 s | 30 s | 74 | 90 of 130 | 39 s |
| The same | 5 s | 2 s | 86 | 73 of 130 | 11 s |
| 4,300, 1,024: the manual's least, as it was | 60 s | 30 s | 175 | 45 of 300 | 19 s |
| 5,500, 1,024: the same with three times the writes | 60 s | 30 s | 200 | 0 of 420 | |

**Two causes.**

- **A refused commit holds the safe point.** It keeps its snapshot and any locks while it tries again, and the oracle remembers a snapshot for 10 to 20 s more. But the room that it waits for comes only when the safe point passes. That made the stall of 39 s.
  With the default times it should change nothing, since the timeout and those seconds together are within the retention time.
- **A dead value's space returns only one retention time after its neighbours were moved,** and the moves take room meanwhile. That was most of it: with the short timeout, each round of about 10 s freed some 100 MiB, which moves and writers used up in two seconds.
  The manual counted only the writes. It now asks for three times those, which was enough here. On a node of a terabyte that is small beside the rest of the rule.

**Not fixed.** A node could have an old commit start again, but that would end only the first cause, and turn "the disk is full" into a conflict. [Punching](../punching.md) has since ended the second, for long values on ext4 and XFS.

**Test.** `ReserveTest.aCommitThatWaitsForRoomLetsOldVersionsGo` is expected to fail. With a timeout of 2 s its assertion holds.
