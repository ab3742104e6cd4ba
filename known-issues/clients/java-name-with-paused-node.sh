#!/usr/bin/env bash
# One host name has the addresses of all three nodes, as docs/client.md suggests, and the node at its first address is paused.
# Its kernel accepts the connection, and the client never closes that, so it never tries the name's other addresses.
# The control gives the three addresses themselves. Needs root or user namespaces.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --map-root-user --mount --net "$0"
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/one-name-lib.sh"
kill -STOP "${PID[n${order[0]}]}"
$L put key value --cluster "127.0.0.${order[1]}:$PORT" 2>/dev/null || finish 2 "the cluster is not serving"
[ -n "${CONTROL_RUN:-}" ] || LHSTORE_CLUSTER=lhstore.test:$PORT
failed=0
for _ in 1 2 3; do $L get key >/dev/null 2>"$D/err" || { failed=$((failed + 1)); error=$(tail -1 "$D/err"); }; done
((failed == 0)) || finish 1 "WRONG: with one node of three paused, $failed of 3 reads failed after 30 s: $error"
finish 0 "right: all 3 reads were served"
