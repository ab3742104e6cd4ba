# A refill swamped a slow link

**Group.** Retries added to the load.

**Found by** a model tester, on real nodes with default settings.

**How it showed.** Over 50 Mbit/s, an emptied node had none of its 300 MB after 165 s and 990 MB.

**Cause.** Each part of 1 MiB was sent again every 700 ms, while its first copy still waited in the same connection. With eight copies at once, the queue grew by itself.

**Fix.** A late part is followed by an empty probe with a negative number. A receiver of any release answers that and stores nothing. A connection keeps its order, so the part is sent again only if the probe's answer comes and its own does not.
A probe with the number of a neighbouring part would not do: it could be stored in that part's place, or be taken for an offer.
Both ends also count another copy's progress on the same link as a sign of life.

**Test.** `LatePartsTest.aPartThatWaitsOnASlowLinkIsSentOnce` and `aLostPartIsSentAgain`. On real nodes the refill then took 55 s and 314 MB, and at 10 Mbit/s 262 s and 317 MB.

**Cost.** A part that is really lost is sent again after 1.4 s, in place of 0.7 s.

**What it left.** One part that took over 3.5 s still counted as silence: see [slow-refill.md](slow-refill.md).
