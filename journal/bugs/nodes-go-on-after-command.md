# Nodes go on after a backup's command has died

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on 0.3.0.

**How it showed.** Files were finished over 18 s after the command's death. The manual says 10.

**Cause.** The director waited 10 s for its command, and only then did each worker begin to wait 10 s for the director. Nothing ended a request to S3 that was being tried again.

**Fix.** A director stops asking its workers once its command has been quiet for a second, and an errand lasts 8 s unasked (`Lease`). An abandoned part's request to S3 is interrupted.

**Test.** `LeaseTest` covers the arithmetic, and fails if the director goes on asking. The wiring was checked only by the tester's script, on real processes.

**Cost.** A command that is paused for 8 s, and not 10, has its unfinished parts begun again.
