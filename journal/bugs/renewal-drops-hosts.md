# A renewed `node` certificate lost its host names

**Group.** A record was missing or forgotten.

**Found by** a model in [a newcomer's trial](../manual.md#a-newcomers-trial-of-070).

**How it shows.** After `certs/node` was moved away, `lhstore certs` without `--hosts` made one for `localhost` alone, and did not say so. Nodes and clients check no names, but Prometheus and browsers do.

**Cause.** Only the certificate had the names, and a renewal begins by moving it away.

**Fix.** The authority keeps a copy, `node.crt`, and a renewal without `--hosts` takes the names from it. `certs` prints the names of each `node` certificate that it makes.

**What it leaves.** An authority of an earlier release has no copy until its first renewal, and one on a read-only medium never gets a new one. To refuse those would break the steps of 0.6.0's manual, so the printed names must do.

**Test.** `TlsCommandsTest`.
