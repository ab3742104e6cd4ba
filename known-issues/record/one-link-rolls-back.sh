#!/usr/bin/env bash
# Three nodes, one fault: the link between the control group's leader and one other node is cut. Both reach the third, clients
# reach all, the oracle serves, and every bucket keeps its leader and a quorum. Control: no cut.
# Right: every row can be written, and no live owner is rolled back.
if [ -z "${IN_NAMESPACE:-}" ]; then IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
. "$HERE/link-lib.sh"
linked_cluster 3 --buckets 16
program EveryRow "$LHSTORE_CLUSTER" "$D/judge" 30
says 60 EveryRow ready
read -r oracle control < <(status '"\(.oracleLeader) \(.controlLeader)"')
read -r x _ < <(seq 3 | grep -vx -e "$oracle" -e "$control" | xargs)
[ -n "${CONTROL_RUN:-}" ] || cut "$control" "$x"
sleep 75
$L status --json | jq -c '{controlLeader, leaderless, nodes: [.nodes[] | {state, up, leaders}], expired: .counters.locks_expired, problems}'
read -r leaderless up < <(status '"\(.leaderless) \([.nodes[] | select(.up)] | length)"')
touch "$D/judge"
results 30 EveryRow
((leaderless == 0 && up == 3)) || finish 2 "$leaderless groups have no leader, and $up nodes are up"
verdict="$stuck of $rows rows took no write for the last 30 s (at worst $worst s), with all nodes up and every group led"
((stuck == 0)) || finish 1 "WRONG: $verdict"
finish 0 "RIGHT: $verdict"
