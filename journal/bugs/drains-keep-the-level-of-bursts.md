# Drains kept the low priority of bursts for good

**Group.** Late, repeated or concurrent work.

**Found by** a model that did not write the code, before any release had it.

Drains and parities belong to one of two groups in `SpareCores`: [the bursts](../bursts.md), at nice 15, or the writers, at 10. Each group gives a thread back the level at which it found it.
When loops stopped holding half of the cores while this node kept its own, as when another node's loop gives up its core, these threads joined the writers before they had left the bursts.
So the writers took 15 for their own level, and gave that back ever after. Only a restart ended it. Beside other programs, such a drain gets a ninth of the weight that it should have.

One node under `crawl` on two cores was given a third for 4 s. After the load had stopped, `rows-drain` and `rows-parity` were at nice 15, and not at 5.

**Fix.** A thread that no longer counts among the bursts leaves them first. The same trial then ended at 5.

**Test.** `BurstsTest`.
