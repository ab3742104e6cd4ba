#!/usr/bin/env bash
# A client with a timeout of 2 minutes is paused for 35 s inside transact. Its scan is then too old, and transact throws that
# instead of running the function again. The control reads with a listing, and is run again.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
cluster 3 --retention 5s
if [ -n "${CONTROL_RUN:-}" ]; then program PausedScan list "$D/go"; else program PausedScan scan "$D/go"; fi
says 60 PausedScan started
kill -STOP "${PID[PausedScan]}"
sleep 35
touch "$D/go"
kill -CONT "${PID[PausedScan]}"
results 60 PausedScan
((threw == 0)) || finish 1 "WRONG: transact threw 'too old' after $runs run, with over a minute of its timeout left"
((runs > 1)) || finish 2 "the snapshot did not become too old"
finish 0 "right: transact ran the function again"
