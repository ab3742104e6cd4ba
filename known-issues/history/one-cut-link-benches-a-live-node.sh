#!/usr/bin/env bash
# Three nodes under a light load. Node 1 has one loop and the others two, as machines of 8 and 16 cores get by default.
# Only the link between nodes 1 and 2 is cut, for 12 s. Node 3 reaches both all the time. Then node 2 dies, and the link is mended.
# Right: nodes 1 and 3 serve, as the manual says of a bucket with one node down. They have never restarted, nor lost each other.
# CONTROL_RUN=1: the same faults, with one loop on each node.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
source "$HERE/machines-lib.sh"
export LHSTORE_CLUSTER; use 1 2 3; boot 1
[ -n "${CONTROL_RUN:-}" ] || { SET=(--loops 2); MEMORY=1536MiB; }
boot 2 3; must $L init --timeout 90s --buckets 12; healthy
fill 300
$L bench bank --rate 50 --seconds 120 --warm-up 0 >"$D/load.out" 2>&1 & PID[load]=$!
sleep 15; healthy
cut_link 1 2; sleep 12
grep -h 'benching all' "$D"/n?.log | head -5
lose 2; stop load; mend_links 1 2
use 1 3
sleep 5
$L import "$D/fill.jsonl" --timeout 60s >"$D/after.out" 2>&1 && finish 0 "nodes 1 and 3 serve all buckets"
$L status >"$D/status.out" 2>&1; cat "$D/status.out"
finish 1 "a minute after one node of three died, the other two still don't serve: $(tail -1 "$D/after.out" | cut -c1-300)"
