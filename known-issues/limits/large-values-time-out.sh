#!/usr/bin/env bash
# For 25 s, 48 writers with a Store each write one value of 8 MiB again and again, on four cores. Control: two writers.
# Right: they take turns, so none reaches its timeout of 20 s.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
taskset -pc 0-3 $$ >/dev/null
writers=48; [ -z "${CONTROL_RUN:-}" ] || writers=2
cluster 3
program LargeValues $writers 25
results 70 LargeValues
finish $((failed > 0)) "of $writers writers' transactions, $committed committed and $failed failed"
