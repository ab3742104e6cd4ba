#!/usr/bin/env bash
# No fault. One function of 3 s writes 8 keys, each of which one fast writer also updates ten times a second.
# Right: it runs at most three times, and commits within the default 30 s. Control (CONTROL_RUN=1): one key.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
LHSTORE_CLUSTER=$(at 1)
export LHSTORE_CLUSTER
start n1 "$(at 1)" "$(at 1)"
$L init --replicas 1 --buckets 64 --timeout 60s >/dev/null || finish 2 "init failed"
keys=8; [ -z "${CONTROL_RUN:-}" ] || keys=1
program SlowTurns 20 1:3000:$keys:1 1:3001:$keys:1 1:3002:$keys:1
results 120 SlowTurns
finish $((failed > 0 || most > 3)) "$failed transactions timed out; one function ran $most times"
