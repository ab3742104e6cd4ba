# A refill missed torn keys that had been overwritten

**Group.** A record was missing or forgotten.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** A transfer committed 2 s before the payee's disk was lost, and the payer was charged again. After a refill 110 s later, the rows showed 50 and 0, and nothing was listed.

**Cause.** A bucket that awaits its data has a leader, so clean-up neither waited for it nor left commit markers for it.

**Fix.** Such a bucket counts as silent. Clean-up excuses it, and the markers stay until the review after its refill. A torn version from before the safe point at the loss gets no marker, which is a known issue.

**Test.** `DoubtsBesideOtherWorkFaultsTest.aLateRefillFindsATornValueThatWasOverwritten` failed without it.

**Cost.** Clean-up pauses for a minute or so after such a recovery, and after a split of that bucket. Each node makes one pass over its keys.
