# Trials of 0.7.0's fixes on real processes

A model that had written none of these tried them as a user would, at 6d6db948 unless noted, once each, on a crowded machine. None gave a wrong answer.

| mechanism | what ran | result |
|---|---|---|
| A recovered standby | With TLS, one of three nodes was down for seven transactions of 42 keys, beyond the retention time. The other two were then lost. | It followed again by itself, and all 20,041 keys matched the source. |
| | The same with the source lost too | It was promoted with the survivor's older snapshot, which was whole. |
| | The same with control nodes that had kept up | Reads were refused before and after the promotion, absent keys too, until `doubts keep --all`. |
| Paused expiry rules | Rules were set and dropped at the source. After the promotion, all nodes were killed and started. | The right rules came, and deleted nothing in 40 s. They did after `expire resume --all`. |
| A hung disk | All writes and syncs of one node hung under load, and another node was killed and started 8 s later. | `status` named the disk. All buckets served after 7 s, and the cluster was healthy within 15 s of the disk's return. |
| `Deputy` | One node's manifest hung for 30 s. At 5be96d4d, only its copy hung, for 70 s. A pause followed each. | In the first, `status` stayed healthy. In the second the deputy waited, and `status` named the disk. Both went on, and later stopped in 1 s. |
| Erasure's pace | In those two runs, with a deadline of 40 s, a small and a large secret were deleted. | No file had them at the first look, about two minutes later. The oldest range had waited 29 s. Nothing large was tried. |
| Backward listings, a huge row | In those runs, Python changed a row of up to 200,000 columns like a stack and a queue, while two nodes joined. | 12,708 listings, 70% of them backwards and some on older snapshots, matched a map. Each of five nodes led 6 or 7 of 32 buckets. |
| S3 with versioning | SeaweedFS, `--keep 8s`, 36 imports, kills of one node and of all, and versioning suspended midway | No old version or marker stayed. A neighbouring prefix kept its own, and the backup was whole. |

One thing could be plainer: after a recovery, `status` warns that clean-up stands still for a snapshot, but does not name the hold `recovery`.

The plant `bench-spares-deaf-node` was said to get past its test. That could not be repeated: the test caught it under 12 of 12 seeds at 6d6db948.
