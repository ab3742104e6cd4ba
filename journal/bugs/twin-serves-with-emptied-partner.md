# An overtaken process serves beside an emptied partner

**Open.** **Found by** a model, by reasoning, and then scripted in the simulator. It was not tried on real processes.

**How it showed.** A was cut off and benched. C was cut off too, and a second process started on a copy of its disk, and committed x with B. Then that process went, and B returned empty. A and the first process elected a leader that lacked x.

**Cause.** A pair proves a start by itself, so only B knew of the second process. A and the first process both take themselves for proven, which is an ordinary quorum. By reading, 0.5.0 has the same quorum, and `node trust` in a restarted A completes it too.

**Why it stays.** No fix was built, since the nodes see just what they see if C was cut off and no second process ever ran. No rule can serve there and wait here.
To wait in both would stop these buckets until an operator swears that no second process ran. That takes a new order, as trust in a disk says nothing about it.

**Test.** `TwinFaultsTest.norWithAnEmptiedPartnerAndABenchedNodeThatWasCutOff` is expected to fail.
