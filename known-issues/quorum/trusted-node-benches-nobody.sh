#!/usr/bin/env bash
# Three nodes. Node 3 was once started with --trust-disk, and has run since. Node 1 dies. 20 s later, node 2 is restarted with SIGTERM.
# Right: nodes 2 and 3 serve once node 2 is back, since two live replicas of three bench the third 3 s after its process has ended.
# CONTROL_RUN=1: node 3 was started without the option.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
up 3 --buckets 12
fill 300
lose 3; [ -n "${CONTROL_RUN:-}" ] || SET=(--trust-disk); boot 3; SET=()
sleep 25; healthy
lose 1; use 2 3; sleep 20
signal TERM 2; wait "${PID[n2]}"; boot 2
sleep 5
$L import "$D/fill.jsonl" --timeout 60s >"$D/after.out" 2>&1 && finish 0 "nodes 2 and 3 serve all buckets"
$L status >"$D/status.out" 2>&1; cat "$D/status.out"
finish 1 "a minute after a clean restart beside a dead node, buckets still wait: $(tail -1 "$D/after.out" | cut -c1-300)"
