#!/usr/bin/env bash
# Three nodes under a light load. Node 3 stops receiving packets of over 1,000 bytes, as with a wrong MTU on its switch port. The manual
# counts such a node as down after 13 s. 45 s later, and after more writes, node 2 is restarted with SIGTERM.
# Right: nodes 1 and 2 serve once node 2 is back, as the manual says of a restart beside a node that is down.
# CONTROL_RUN=1: node 3 gets no packets at all, which is the worse fault.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
source "$HERE/machines-lib.sh"
export LHSTORE_CLUSTER; use 1 2 3; boot 1 2 3
must $L init --timeout 90s --buckets 12; healthy
fill 300
use 1 2
$L bench bank --rate 50 --seconds 100 --warm-up 0 >"$D/load.out" 2>&1 & PID[load]=$!
sleep 10; healthy
[ -n "${CONTROL_RUN:-}" ] && least=0 || least=1000
on 3 nft add rule ip cut in meta length gt $least drop
sleep 45
must $L import "$D/fill.jsonl" --timeout 60s
echo "benches: $(cat "$D"/n?.log | grep -c 'benching all'), ended: $(cat "$D"/n?.log | grep -c 'ending its bench')"
signal TERM 2; wait "${PID[n2]}"; boot 2
sleep 10; stop load
$L import "$D/fill.jsonl" --timeout 60s >"$D/after.out" 2>&1 && finish 0 "nodes 1 and 2 serve all buckets"
$L status >"$D/status.out" 2>&1; cat "$D/status.out"
finish 1 "a minute after a clean restart beside that node, buckets still wait: $(tail -1 "$D/after.out" | cut -c1-300)"
