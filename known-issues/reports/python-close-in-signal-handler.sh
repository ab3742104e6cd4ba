#!/usr/bin/env bash
# A busy Python worker closes its store in a signal handler, 300 times over. Control: the handler only sets a flag.
# Right: every close returns.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/reports-lib.sh"
python_client
cluster 1 --replicas 1
"$PY" "$HERE/python_signalled.py" "$LHSTORE_CLUSTER" >"$D/out" 2>&1 && finish 0 "all 300 stores were closed"
grep -q 'in stop$' "$D/out" || finish 2 "the program failed otherwise: $(tail -1 "$D/out")"
finish 1 "close() in a signal handler has not returned after 10 s"
