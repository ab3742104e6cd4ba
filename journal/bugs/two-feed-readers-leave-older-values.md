# Two readers of one part of a feed left older values in their copy

**Group.** Late, repeated or concurrent work.

**Found by** a design study, in the manual's own warning. Both readers get a key, at different snapshots. If the one with the older value writes last, the copy keeps that, since the other's acknowledgement has moved the feed past the change.

**Fix.** [A lease keeps readers apart, and an acknowledgement that has missed another's moves the feed back](../feed-readers.md).

**Tests.** `FeedReadersTest` and `test_feeds.py` stop real readers within a batch. The seeds' reader is paused with changes in hand. The plants `feed-forgets-paused-reader` and `feed-lease-ends-with-leader` are caught.

**Cost.** A batch takes one more request to the control group, but no change of the table. The names of deleted keys stay for an hour longer. After the control group's leader has changed, new batches wait for 10 s.
