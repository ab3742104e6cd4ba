#!/usr/bin/env bash
# 200,000 values of 900 bytes are stored, and 60% of them deleted. Within the retention time, and after a checkpoint, the node
# is restarted with SIGTERM. With CONTROL_RUN=1 it is not.
# Right: soon after the retention time, the tables are near the 72 MiB that are left.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"

NODE_OPTIONS="--set checkpoint-bytes=4MiB" # only so that a checkpoint comes soon
cluster 1 --replicas 1 --retention 25s
(($(keys put 0 200000 24 900) == 200000)) || finish 2 "SETUP: the keys were not stored"
began=$SECONDS
(($(keys delete 0 120000 24) == 120000)) || finish 2 "SETUP: the keys were not deleted"
keys put 1000000 1000200 24 60000 >/dev/null
sleep 2
((SECONDS - began < 25)) || finish 2 "NOT REACHED: the deletions took longer than the retention time"
[ -n "${CONTROL_RUN:-}" ] || { kill "${PID[n1]}"; wait "${PID[n1]}"; node 1; }
small() { (($(mib "$D/n1/current/rows") < 110)); }
within 100 small && finish 0 "RIGHT: the tables take $(mib "$D/n1/current/rows") MiB, $((SECONDS - began)) s after the deletions began"
$L status --check >/dev/null 2>&1 || finish 2 "NOT REACHED: the node is not healthy"
finish 1 "WRONG: $((SECONDS - began)) s after the deletions, with a retention time of 25 s, the tables take $(mib "$D/n1/current/rows") MiB for 72 MiB of data"
