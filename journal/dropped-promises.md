# Promises that had dropped out of the manual

The shorter manual of 0.5.0 had lost these. Those that a user can notice are back. *Run* means that we tried it on a real local cluster. The named tests are CI's, and were not run for this.

| promise | checked by | in the manual |
|---|---|---|
| A store refuses another cluster, and a damaged or foreign handle. | `RoutingTest.anotherClustersAnswerIsNoAnswer`, `CommitTest.aHandle…` | yes |
| The older of two processes of one node exits with 2. | `TwinFaultsTest.theOlderStopsAndTheNewerGoesOn`. The exit code was only read. | yes |
| A `--join` to two clusters, and `remove` of a live node with replicas, exit with 2. | Run | yes |
| `remove` is refused for a node that a majority needs. | Not checked | no |
| Open snapshots outlast a failover, and holds also a clock's jump. | `LeaderFaultsTest.anOpenSnapshotOutlastsAFailover…`, `OpenSnapshotsTest`, `HoldsTest` | yes |
| At most 1,024 buckets are excused from clean-up. | Only read, in `Excuses` | no |
| An export is private, and a failed one leaves the old file. An import takes CRLF and blank lines, but no unknown field. An error is one line. | Run | yes |
| No S3 key is logged, or sought elsewhere. | `S3BackupTest.aChainGoesThereAndComesBackAndNoKeyIsLogged`, for the first | yes |
| A node writes only to its data and temporary folders. | Not checked | no |
| Certificate files are private, and half a renewal is ignored. | Run; `TlsTest.filesThatAreRenewedInPlaceServeNewConnections` | yes |
| Silent connections, handshakes and half-sent frames are closed. | Run: after 60, 10 and 11 s | yes |
| Handshakes, long histories and the largest transaction's locks fit in memory. Odd options are refused. | `TlsGuardsTest`, `LongHistoryTest`, `FullHeapTest`, `StartTest.badOptionsAreNamed` | only the options |
| A frame has at most 1,048,576 messages. | Only read, in `PartCount` | no |
| A sweep refuses an empty prefix, and its command exits with 2 if it is stopped. It spares a combiner's queues. | Run; `SweepFaultsTest.aCombinersQueuesAreSweptOnlyByName` | yes |
| It spares the reserved rows, which no user can write. | Not checked | no |
| A chain with a missing or replaced backup is refused. | `ChainTest.aChainMayMoveAsAWholeButNoLinkMayGoOrBeReplaced` | yes |
| The dry run of `recover` exits with 0, 1 or 3. | Run | yes |
| Python has surrogate escapes, rereads TLS files, and its `LimitError` is a `ValueError`. | The rereading was read in the code. The others were back already. | yes |
| Overload delays only those who need that node. | `HoldingBackTest.aFloodedNodeKeepsItsRateAndHoldsBackOnlyItsOwnWork` | no: that it ends within seconds is [not always true](shares.md#limits) |
| `chaos` fails on a node that stops itself, old locks or a failed `verify`. | Only read, in `ChaosCommand` and `Nemesis` | yes |
