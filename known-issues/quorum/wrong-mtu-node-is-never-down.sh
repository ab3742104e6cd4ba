#!/usr/bin/env bash
# Four nodes under a light load, with the control group on nodes 1 to 3. Node 3 stops receiving packets of over 1,000 bytes, as with a
# wrong MTU on its switch port.
# Right: it is down after about 13 s, and its replicas are rebuilt 30 s later (docs/internals/placement.md). The script allows 90 s.
# CONTROL_RUN=1: the same fault on node 4, which is not in the control group.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
source "$HERE/machines-lib.sh"
export LHSTORE_CLUSTER; use 1 2 3 4; boot 1 2 3 4
must $L init --timeout 90s --buckets 16; healthy
fill 300
[ -n "${CONTROL_RUN:-}" ] && victim=4 || victim=3
use 1 2
$L bench bank --rate 50 --seconds 100 --warm-up 0 >"$D/load.out" 2>&1 & PID[load]=$!
sleep 10; healthy
on $victim nft add rule ip cut in meta length gt 1000 drop
began=$SECONDS looks=0 leaderless=0
while ((SECONDS - began < 90)); do
  $L status >"$D/status.out" 2>&1; looks=$((looks + 1))
  grep -q ' 0 without a leader' "$D/status.out" || leaderless=$((leaderless + 1))
  read -r _ _ state replicas _ < <(grep "^$victim " "$D/status.out")
  [[ $state == down && $replicas == 0 ]] && finish 0 "node $victim is down, and its replicas were rebuilt after $((SECONDS - began)) s"
  sleep 2
done
cat "$D/status.out"; wait "${PID[load]}"; tail -8 "$D/load.out"
finish 1 "90 s on, node $victim is '$state' with $replicas replicas. Some group had no leader in $leaderless of $looks looks"
