#!/usr/bin/env bash
# Three nodes. The link between two of them is cut; both reach the third, and clients reach all. Every group keeps its leader
# and a quorum. A writer dies with its locks in 32 rows. Control: no cut.
# Right: its locks expire after 1.5 s, so 10 s later every row can be read within 20 s.
if [ -z "${IN_NAMESPACE:-}" ]; then IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
. "$HERE/link-lib.sh"
linked_cluster 3 --buckets 16
read -r a b _ < <(seq 3 | grep -vx "$(status .controlLeader)" | xargs)
[ -n "${CONTROL_RUN:-}" ] || cut "$a" "$b"
sleep 5
program DeadWriter "$LHSTORE_CLUSTER"
results 120 DeadWriter
$L status --json | jq -c '{leaderless, locks, up: [.nodes[].up], problems}'
(($(status .leaderless) == 0)) || finish 2 "some groups have no leader"
verdict="$stuck of $keys keys of dead writers could not be read 30 s after their death, with every group led"
((stuck == 0)) || finish 1 "WRONG: $verdict"
finish 0 "RIGHT: $verdict"
