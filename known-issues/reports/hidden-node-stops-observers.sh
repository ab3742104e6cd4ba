#!/usr/bin/env bash
# Three sound nodes that all reach each other. The clients' machine can't reach one of them, as after a wrong firewall rule or route.
# Its reads and commits get through, by forwarding. Control: it reaches all three.
# Right: each of 300 changes gets its observer's run, as each could be written (J4).
if [ -z "${IN_NAMESPACE:-}" ]; then IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/reports-lib.sh"
ip link set lo up
GROUPS_FROM=7000 cluster 3 --buckets 16
[ -n "${CONTROL_RUN:-}" ] || hide 3
verdict program ObservedPages "$LHSTORE_CLUSTER"
