#!/usr/bin/env bash
# Eight nodes with two replicas and `paper-forwarding=1`, and no fault. A client with an old image reads, while one node after another is
# drained and undrained. The likely cause: some seconds after a node has lost its last bucket in common with another, it tells everybody that
# the other is silent. Forwarders then go round that sound leader, which takes a third forward.
# Right: no request is refused for a third forward. The control moves nothing. It is a race, so one pass proves no fix.
source "$(dirname "$0")/../lib/lib.sh"; source "$FAULTS/recover-lib.sh"; source "$HERE/seeds-lib.sh"
SET=(--set paper-forwarding=1)
up 8 --buckets 16 --replicas 2
fill 64
EXEC="exec" helper stale "$LHSTORE_CLUSTER" "$D/stop" >"$D/stale.out" 2>"$D/stale.err" & PID[stale]=$!
reading() { kill -0 "${PID[stale]}" 2>/dev/null; }
pass() { local end=$((SECONDS + $1)); while ((SECONDS < end)) && reading; do sleep 0.5; done; }
faults() { cat "$D"/n*.log | grep -c 'is DOWN\|set aside'; }
within 120 grep -q calm "$D/stale.err" || finish 2 "the cluster does not get calm: $(tail -1 "$D/stale.err")"
faults_before=$(faults) began=$SECONDS
for k in 8 7 6 5 4 3 2 1; do
  reading && ((SECONDS < 260)) || break
  is_control || must $L node drain "$k"
  pass 2
  is_control || must $L node undrain "$k"
  pass 14
done
touch "$D/stop"; wait "${PID[stale]}"; unset 'PID[stale]'
read -r refused reads two <"$D/stale.out" || finish 2 "the client failed: $(tail -1 "$D/stale.err")"
(($(faults) == faults_before)) || finish 2 "a node counted as down or slow, so the run had a fault"
((two > 0)) || finish 2 "no request took two forwards"
((refused == 0)) && finish 0 "RIGHT: none of $reads reads was refused for a third forward"
finish 1 "WRONG: with no fault, $refused requests were refused for a third forward, $((SECONDS - began)) s after the first drain"
