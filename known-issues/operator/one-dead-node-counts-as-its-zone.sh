#!/usr/bin/env bash
# Zone a has three nodes, and zones b and c one each. Node 1, in zone a, has three loops and the others one, as when a new machine
# joins an upgraded cluster. Node 1 dies.
# Right: "a dead node's replicas are rebuilt after 33 s, if there are enough other nodes", since only one node of its zone's three
# is down (docs/operations.md).
# CONTROL_RUN=1 gives node 1 one loop too.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
repaired() { $L status --json | grep -qP '"underReplicated" *: *0\b'; }
loops=3
[[ ${CONTROL_RUN:-} ]] && loops=1

export LHSTORE_CLUSTER=$(at 1 2 3 4 5)
MEMORY=2GiB start n1 "$(at 1)" "$LHSTORE_CLUSTER" --zone a --loops $loops
for k in 2:a 3:a 4:b 5:c; do start "n${k%:*}" "$(at "${k%:*}")" "$LHSTORE_CLUSTER" --zone "${k#*:}"; done
must $L init --timeout 120s
fill 1000
healthy
lose 1
within 30 sh -c "$L status | grep -qE '^1 .* down +[1-9]'" || finish 2 "node 1 is not down with replicas"
within 120 repaired && finish 0 "the replicas were rebuilt"
$L status >"$D/status"
grep '^! repair' "$D/status"
grep -q 'most of zone a is down' "$D/status" || finish 2 "the repair is late for another reason"
finish 1 "after two minutes, with two of zone a's three nodes up: $(grep '^replicas' "$D/status")"
