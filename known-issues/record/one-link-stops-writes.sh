#!/usr/bin/env bash
# Three nodes. The link between the oracle's leader and one other node is cut, which alone stops no write. Then the third node is
# paused for 1.5 s. Afterwards all nodes are up, the oracle serves, and every bucket has a leader and a quorum. Control: no cut.
# Right: every row can be written.
if [ -z "${IN_NAMESPACE:-}" ]; then IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
. "$HERE/link-lib.sh"
linked_cluster 3 --buckets 16
program EveryRow "$LHSTORE_CLUSTER" "$D/judge" 30
says 60 EveryRow ready
read -r oracle control < <(status '"\(.oracleLeader) \(.controlLeader)"')
read -r x _ < <(seq 3 | grep -vx -e "$oracle" -e "$control" | xargs)
y=$((6 - oracle - x))
[ -n "${CONTROL_RUN:-}" ] || cut "$oracle" "$x"
sleep 5
kill -STOP "${PID[n$y]}"; sleep 1.5; kill -CONT "${PID[n$y]}"
sleep 45
$L status --json | jq -c '{oracleLeader, leaderless, up: [.nodes[].up], problems}'
read -r now leaderless up < <(status '"\(.oracleLeader) \(.leaderless) \([.nodes[] | select(.up)] | length)"')
touch "$D/judge"
results 30 EveryRow
((now != 0 && leaderless == 0 && up == 3)) || finish 2 "the oracle's leader is $now, $leaderless groups have no leader, $up nodes are up"
[ -n "${CONTROL_RUN:-}" ] || ((stuck > 0 || now != y)) || finish 2 "the oracle went to the node that all can reach"
verdict="$stuck of $rows rows took no write for the last 30 s (at worst $worst s), with all nodes up and every group led"
((stuck == 0)) || finish 1 "WRONG: $verdict"
finish 0 "RIGHT: $verdict"
