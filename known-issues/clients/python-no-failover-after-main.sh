#!/usr/bin/env bash
# Nodes advertise host names. A program starts a worker thread and lets its main thread return, as Python allows. From then on
# the store can open no connection, because asyncio resolves names in a pool that has shut down. One node is killed, and the
# worker never commits again. In the control the main thread joins the worker.
. "$(dirname "$0")/../lib/lib.sh"
python_client
export LHSTORE_CLUSTER=localhost:$((PORT + 1)),localhost:$((PORT + 2)),localhost:$((PORT + 3))
for k in 1 2 3; do start "n$k" "$(at $k)" "$LHSTORE_CLUSTER" --advertise "localhost:$((PORT + k))"; done
$L init --timeout 60s >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
timeout 120 "$PY" "$HERE/python_after_main.py" $(for k in 1 2 3; do echo "$((PORT + k))=${PID[n$k]}"; done) >"$D/out" 2>"$D/err"
cat "$D/out"
grep -m1 RuntimeError "$D/err"
after=$(sed -n 's/^result before=1 after=//p' "$D/out")
[ -n "$after" ] || finish 2 "the worker did not reach the fault"
$L put key value 2>/dev/null || finish 2 "the cluster is not serving"
((after == 4)) || finish 1 "WRONG: after one node of three was killed, $((4 - after)) of 4 transactions failed at their timeout of 10 s, while the cluster served"
finish 0 "right: all 4 transactions committed through another node"
