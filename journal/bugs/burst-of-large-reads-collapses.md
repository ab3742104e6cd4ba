# A burst of large reads collapsed

**Group.** Retries added to the load.

**Found by** a model tester, on real nodes with default settings.

**How it showed.** In 25 s, 12 Python readers got up to 894 values of 8 MB, and 900 readers as few as 31. The nodes stayed busy after the readers had ended.

**Cause.** The first of these three is [that of the listings](crowd-of-listings-all-time-out.md). The other two were found by reading, and not traced apart.

- Reads went on after their requests had been sent back.
- A leader held large answers for a coordinator without a time limit. That gave up after a second and asked again under another id, so the link carried only answers that nobody waited for.
- A coordinator fetched the values for all of a client's reads at once, and let go of all but one, for lack of room. Those fetches kept out the ones that had room.

**Fix.** A held answer whose forwarder is about to give up is not read again. The cure of the third cause [was undone](waiting-reads-block-all-reads.md).

These runs shared a crowded machine. Some gets must time out, since a queue of 900 is longer than 30 s.

| fixed | values for 12 readers | for 900 | gets that failed |
|---|--:|--:|--:|
| the first cause | 338 | 88 | 862 |
| the first two, as it is now | 699 | 798 | 777 |
| all three | 829 | 632 | 255 |
| all three | 539 | 367 | 450 |
| all three | 383 | 425 | 788 |
| all three, beside a build and two other clusters | 472 | 175 | 789 |

**Still open.** The third cause. Even with its cure, nothing knows the sizes until the first answers have come, so all reads of the first wave begin at once. With three nodes and the readers on two cores, that wave took 10 to 20 s to clear, and some buckets lost their leaders meanwhile.
A window that starts small for each client would cure that. It was not built: reads that wait for locks would fill it. The script stays among the known issues.

It sizes its burst to 20 s of the calm rate, so that no get need fail. In two runs, 15 gets of 480 readers failed, and 415 of 522 readers. With a burst of 15 s, one did.
In one run before the release, 474 readers got 601 values and 12 had got 593, so the rate held. But 56 gets failed.

**Test.** `HeldAnswersTest`.
