#!/usr/bin/env bash
# an open snapshot lasts up to the limit, here 40 s in place of 6 hours. One is opened at a hold that is older than the limit,
# and the hold is released 5 s later. In the control run the hold is younger.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/known-lib.sh"
SET=(--set snapshot-limit-millis=40000); up 1 --replicas 1 --retention 2s
verdict old-snapshot
