# One request for the table ends a node

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** A well-formed `FetchTable` with a `since` of 2^63 or more, under the client certificate, ended the node with a `NullPointerException`.

**Cause.** The router checks requests, but `Node` answered those for the node itself before they reached it, and `FETCH_TABLE` had no check at all.
`Layout.delta` then took unused member slots for newer than a negative version.

**Fix.** `Node` runs the check of every operation that it answers, and `FETCH_TABLE` has one.

**Test.** `ExtremeRequestsTest` takes 32 sound requests and puts zero, negative and extreme values in each field in turn, on each node of a simulated cluster.
Without the fix only the two forms of `FetchTable` ended a node. It leaves out errands, which the simulator doesn't run, and orders that name a node.

**Cost.** None.
