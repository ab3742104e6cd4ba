#!/usr/bin/env bash
# 5,000 asyncio tasks each make one read with timeout=2 while the bucket has no majority. The wait for one of the store's
# 512 places has no deadline, so each further 512 calls end a whole timeout later. The control has 500 tasks.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
python_client
cluster 3
tasks=5000
[ -z "${CONTROL_RUN:-}" ] || tasks=500
timeout 120 "$PY" "$HERE/python_timeouts.py" $tasks "${PID[n1]}" "${PID[n2]}" >"$D/timeouts.out" 2>&1
results 1 timeouts
((longest >= 1)) || finish 2 "no call waited"
((late == 0)) || finish 1 "WRONG: with timeout=2, $late of $tasks calls took over 4 s, the longest $longest s"
finish 0 "right: the longest of $tasks calls took $longest s"
