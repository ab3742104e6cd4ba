#!/usr/bin/env bash
# Four nodes with one loop each. Node 1 is being drained, with a limit on copies that makes that take minutes, as real data would.
# Only the link between nodes 1 and 2 is cut, for 20 s. Both reach nodes 3 and 4 all the time. Then node 2 dies, and the link is mended.
# Right: nodes 1, 3 and 4 serve, as the manual says of a bucket with one node down. They have never restarted, nor lost each other.
# CONTROL_RUN=1: the same faults, with no drain.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
source "$HERE/machines-lib.sh"
export LHSTORE_CLUSTER; use 1 2 3 4; boot 1 2 3 4
must $L init --timeout 90s --buckets 32; healthy
head -c 24000000 /dev/urandom | base64 -w 20000 | awk '{ print "{\"row\":\"b" NR "\",\"value\":\"" $0 "\"}" }' >"$D/rows.jsonl"
must $L import "$D/rows.jsonl"; fill 300
sleep 10; healthy
must $L configure --set snapshot-bytes-per-second=64KiB
[ -n "${CONTROL_RUN:-}" ] || must $L node drain 1
sleep 10
cut_link 1 2; sleep 20
grep -h 'benching all' "$D"/n?.log | head -5
lose 2; mend_links 1 2
use 1 3 4
sleep 5
$L import "$D/fill.jsonl" --timeout 60s >"$D/after.out" 2>&1 && finish 0 "nodes 1, 3 and 4 serve all buckets"
$L status >"$D/status.out" 2>&1; cat "$D/status.out"
finish 1 "a minute after one node of four died, the others still don't serve: $(tail -1 "$D/after.out" | cut -c1-300)"
