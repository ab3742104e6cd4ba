#!/usr/bin/env bash
# One Store starts 16 transactions of 100,000 small keys at once, on four cores. Control: four of them, one at a time.
# Right: beyond the nodes' room they wait, so at least a quarter commit within their timeout.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
taskset -pc 0-3 $$ >/dev/null
transactions=16 atOnce=4096; [ -z "${CONTROL_RUN:-}" ] || atOnce=1 transactions=4
cluster 3
program ManyLocks $transactions 100000 $atOnce
says 150 ManyLocks ended
committed=$(sed -n 's/.*committed=\([0-9]*\).*/\1/p' "$D/ManyLocks.out")
finish $((${committed:-0} < 4)) "$transactions transactions $(grep ^ended "$D/ManyLocks.out")"
