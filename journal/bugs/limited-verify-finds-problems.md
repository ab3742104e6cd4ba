# A limited `verify` reported every bucket as a problem

**Group.** Two cases were taken for one.

**How it showed.** With a limited certificate it printed "0 keys in 16 buckets, 16 problems" and exited 1, as for damaged replicas.

**Cause.** `Verifier` took a refusal for a finding about the bucket.

**Fix.** A refusal ends the verification, so the exit code is 2.

**Test.** `LimitedClientsTest.aVerificationIsRefusedAndFindsNoDamage`.
