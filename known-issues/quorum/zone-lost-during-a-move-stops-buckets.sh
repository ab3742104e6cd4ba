#!/usr/bin/env bash
# Six nodes in three equal zones, three replicas, default settings. Node 1 of zone a is drained, so its replicas go to node 2 of the same
# zone. Zone a loses power during the drain, as node 1's log says that node 2 has become a voter of one of its groups.
# Right: zones b and c serve every bucket. They hold two of each bucket's three replicas, and none of their nodes has failed or restarted.
# docs/operations.md: "With three zones of equal size, the cluster survives the loss of one."
# CONTROL_RUN=1: no drain. With DELAY=SECONDS, the loss comes that long after the drain's order, and no log is looked at.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
ZONES=(- a a b b c c)
boot() { local k; for k; do start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER" --zone "${ZONES[k]}"; done; }
up 6 --buckets 128
fill 3000
sleep 15; healthy
if [ -n "${DELAY:-}" ]; then
  must $L node drain 1; sleep "$DELAY"
elif [ -z "${CONTROL_RUN:-}" ]; then
  exec 3< <(exec timeout 60 tail -n0 -f "$D/n1.log"); PID[tail]=$!
  $L node drain 1 >"$D/drain.out" 2>&1 & PID[drain]=$!
  grep -m1 -E 'bucket [0-9]+: setting the voters to \[[0-9], [0-9], [0-9], 2\]' <&3 || finish 2 "node 1 promoted nobody"
  sleep 0.01
fi
lose 1 2
use 3 4 5 6
sleep 5
count --timeout 60s
((SCANNED == 0 && KEYS == 3000)) && finish 0 "zones b and c serve all $KEYS keys"
$L status >"$D/status.out" 2>&1; cat "$D/status.out"
finish 1 "a minute after one zone of three was lost, the others still don't serve: $(tail -1 "$D/scan.err" | cut -c1-300)"
