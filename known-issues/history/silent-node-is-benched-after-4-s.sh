#!/usr/bin/env bash
# Three nodes, default settings. Node 1 is cut off for 10 s, and its process goes on. Just before it is back, node 2 dies.
# Right: nodes 1 and 3, which have never restarted, serve. By the manual a silent node is benched only "after 15 s of silence".
# CONTROL_RUN=1: node 1 is cut off for only 2 s.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
source "$HERE/machines-lib.sh"
up 3 --buckets 6
fill 300; sleep 10; healthy
seconds=10; [ -z "${CONTROL_RUN:-}" ] || seconds=2
began=$SECONDS; echo "cut at $(date -u +%T.%3N)"
cut_link 1 2; cut_link 1 3; sleep $seconds
lose 2; mend_links 1 2 3
((SECONDS - began <= 13)) || finish 2 "the cut lasted too long"
use 1 3
sleep 5
$L import "$D/fill.jsonl" --timeout 60s >"$D/after.out" 2>&1 && finish 0 "nodes 1 and 3 serve all buckets"
$L status >"$D/status.out" 2>&1; cat "$D/status.out"; grep -h 'benching all' "$D"/n?.log | sort | head -3
finish 1 "node 1 was silent for $seconds s, and a minute after its return it and node 3 still don't serve: $(tail -1 "$D/after.out" | cut -c1-300)"
