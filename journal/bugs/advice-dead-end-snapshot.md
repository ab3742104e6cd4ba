# `status` and `recover` named only each other, beside a snapshot

**Group.** A report or advice was wrong.

**Found by** a model tester, on 0.3.0.

**How it showed.** One replica was lost while another took a snapshot. `node trust` would have mended the bucket, and no command said so.

**Cause.** `status` could not tell a replica that takes a snapshot from an emptied one, which must never be trusted.

**Fix.** Nodes say which groups they are [copying](health-ok-without-data.md), and whether those replicas are proven. `status` then names `node
trust`, and afterwards says that it waits for the snapshot.

**Test.** `DiagnosisTest.aReplicaThatTakesASnapshotBesideADownNodeMayBeTrusted` failed without the fix. The tester's script still exits 1: it
throttles the snapshot so that it outlasts the script's last wait of 10 s. With 60 s there, it exits 0.

**Cost.** None.
