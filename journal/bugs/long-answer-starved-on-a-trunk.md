# A long answer could starve on a busy trunk

**Group.** Work starved, or waited in a circle.

**Seen** on looking for the cause of transactions of 6 to 15 s on 24 full machines, before any release. We have not shown that it was that cause.

**Cause.** A node added pieces of long answers only while its connection to the agent had little else waiting.

**Fix.** It adds the next 128 KiB once the kernel has taken the last. `SwitchboardTest` keeps the connection full of short answers.
