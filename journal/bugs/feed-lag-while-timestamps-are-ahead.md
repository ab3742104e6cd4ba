# A feed's lag was too small while timestamps were ahead

**Group.** A clock was trusted.

**Found by** a model, by reading. The simulator showed a lag of 2 s for a reader that was 20 s behind.

**Cause.** A feed's lag counted from the time in its acknowledged timestamp, or from the present if that was later. So each acknowledgement of a timestamp that was ahead set the lag to nothing. Its limit and its alert went by that too.

**Fix.** The control group's leader also dates the timestamp by the oracle's [count of ages](../time-of-day.md), and takes the earlier time. That count never makes a timestamp too old, so no feed ends early.
The leader fetches it when a feed is created or acknowledged, at most once a second.

| not chosen | why, by reasoning |
|---|---|
| Ask only about timestamps that are ahead of the time | One that was ten minutes ahead half an hour ago looks like any other. |
| Ask for the age of each acknowledged timestamp | The lag is the slowest part's, and that timestamp may have come in an earlier tenure. |
| Acknowledge at once, and correct the lag afterwards | A busy reader's lag would flicker, and each acknowledgement would change the table twice. |

**Tests.** Three in `FeedFaultsTest`, and the plant `feed-lag-goes-by-timestamp`.
On three real nodes with TLS, whose clocks had been an hour ahead, a reader that was about 35 s behind showed 2.3 s before, and 32.9 s now (one run each).

**Cost.** An acknowledgement now needs the oracle, as reading does. For timestamps that were ahead, the lag is short by the count's margin of about 5 s, and by any time that no oracle counted.
