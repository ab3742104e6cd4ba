# Two old disks lose commits, and a second restart stops a bucket (no fix)

**Group.** Nothing that is left can know.

Both were known in 0.3.0, and `LostNodesIssuesTest` has each as expected to fail. They are the two sides of the [restart rule](../restarts.md).

**One replica is down, and another restarts.** Take replicas A, B and C. In one run A and B commit x while C is cut off, A stops, and B returns from a copy that lacks x.
In another, x was never written, and B only restarts. B and C have the same disks and get the same messages in both, so they must do the same.
To serve in the second is to lose x in the first, and one old disk is promised to lose nothing. So they wait for A, or for `node trust`, which is the operator's word on which run it is.

**Two replicas return with old disks.** A and B commit x while C is away, and both return from copies that lack it. All three now hold just what they would if x had never been written
and they had restarted, which must not stop a bucket.

A control group waits for `node trust` in the same way after a power loss that empties one disk of three, or two of five. That test has both as expected to fail.

Only a witness outside the group could tell these runs apart, and it would have to store every commit's index before the answer. That is one more replica, which is what five replicas give.
A witness that hears of commits later notices most such losses, but never the latest. [Nodes now do that](../old-copies.md).
