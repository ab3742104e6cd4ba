# A disk that is short of room gives up the last sound copy

**Group.** Damage cost more than it had to.

**Found by** reading what [the last fix](snapshot-clears-before-it-arrives.md) had left.

**How it showed.** A nearly full replica cleared its rows for a snapshot, and kept no copy. One value then went bad on both other replicas, and was lost.

**Cause.** The copy was made only with four times the bucket free beyond the reserve. Without that, rows went on the others' word that theirs were sound: for a snapshot, when a parent had moved away,
and when a full follower's bucket had shrunk. A disk that filled up deleted a finished copy on the same word.

**Fix.** Rows go only once this disk has a durable copy of them or of newer ones. A disk that is short of room copies whichever is smaller, one bucket at a time, and may use half of its reserve for that.
It fetches the newer rows as a mend would, each page from any replica that is sound there. So deleting data still gets a full node going again: it trades its rows for the few that are left,
and trades again as the bucket shrinks. With room for neither, it keeps its rows and counts as full, so that its replicas are moved and `status` says so.

Only the last option was built.

| option | against it |
|---|---|
| Give up the old rows stretch by stretch, behind the snapshot | Their room returns only after the retention time, and a snapshot can't wait or resume. Each new try would rewrite the same first stretch. |
| Install a snapshot without rows, as one hole, and mend that | It resumes, and needs the least room. But the replica would count for the majority and as a survivor while it has next to nothing. |
| Have the others keep a second copy for it | In a balanced cluster they are as full. |
| Only copy its own rows | After a mass deletion the copy would keep the disk full, and a full node is offered no snapshot. |
| **Copy the smaller of old and new** | Chosen. No new message or file format. |

**Cost.** A node needs room for one bucket above half of its reserve, or for four in what is free. With the default reserve, any node that is not full has that for buckets of up to 512 MiB.
With larger ones it now waits or loses replicas to other nodes, where it used to get through at a second try. Fetched rows cross the network twice. A node of 0.4.0 gives none.

**A wrong guess.** `reversed().removeIf` visits a list from its front, so the first version kept the oldest copy and deleted each renewal.

**Tests.** In `MendFaultsTest`, the three from `norIfItsDiskIsNearlyFull` on. In `ReserveTest`, `aKeyThatGoesBadOnBothOthersAfterwardsIsNotLost` and the next. The plant is `tight-disk-keeps-no-copy`.
