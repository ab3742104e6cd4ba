# A `delete` that was stopped still took its keys from a refill

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on a1973a21.

**How it showed.** A mistaken `delete` waited for lost buckets, and a refill began. The `delete` was stopped, and the refill then left out the other
1,018 keys for good.

**Cause.** A refill's list of deletions was fixed when its loading began, running ones included. That came with the fix for deleted keys that return.

**Fix.** The refill starts over if a deletion in its list no longer stands.

**Test.** `LostSweepsFaultsTest.aRefillStartsOverIfADeletionThatItObeysIsStopped` failed without the fix.

**Cost.** Such a refill loads everything again.
