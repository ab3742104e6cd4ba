#!/usr/bin/env bash
# No fault. Three workers increment one key with a function of 3 s (four such keys side by side), with the default timeout of 30 s.
# Right: turns go oldest first, and a slow function runs at most three times, so none times out.
# Control (CONTROL_RUN=1): the same load, with turns that never expire (turn-millis=10000).
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
LHSTORE_CLUSTER=$(at 1)
export LHSTORE_CLUSTER
start n1 "$(at 1)" "$(at 1)" ${CONTROL_RUN:+--set turn-millis=10000}
$L init --replicas 1 --timeout 60s >/dev/null || finish 2 "init failed"
program SlowTurns 40 3:3000:1:0 3:3001:1:0 3:3002:1:0 3:3003:1:0
results 120 SlowTurns
finish $((failed > 0 || most > 3)) "$failed transactions timed out; one function ran $most times"
