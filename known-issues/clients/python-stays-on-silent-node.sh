#!/usr/bin/env bash
# Only a call that is still waiting after 1.5 s moves a Python store to the next node. Calls under asyncio.timeout(1) are
# cancelled before that, so the store reconnects to the same paused node each time. The control's deadline is 3 s.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
python_client
cluster 3
deadline=1
[ -z "${CONTROL_RUN:-}" ] || deadline=3
timeout 150 "$PY" "$HERE/python_short_deadlines.py" $deadline $(for k in 1 2 3; do echo "$((PORT + k))=${PID[n$k]}"; done) >"$D/reads.out" 2>&1
results 1 reads
((failed <= 3)) || finish 1 "WRONG: the store stayed with the paused node for $seconds s, and $failed reads in a row timed out"
finish 0 "right: the store moved on after $failed failed reads"
