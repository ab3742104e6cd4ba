#!/usr/bin/env bash
# Three nodes. Node 3 gets full, with its reserve of 256 MiB still free, and 400 MiB more are put without it. Then node 2 dies.
# With CONTROL_RUN=1 only 50 MiB more are put.
# Right: puts may be refused, but reads and deletions go on.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"

count=10000; [ -z "${CONTROL_RUN:-}" ] || count=2600
for k in 1 2 3; do disk "n$k" 4096; done; leave n1 1500; leave n2 1500; leave n3 380
cluster 3 --retention 5s
(($(keys put 0 "$count" 24 50000) == count)) || finish 2 "SETUP: the keys were not stored: $(tail -1 "$D/keys.log")"
$L status 2>/dev/null | grep -q 'disk full' || finish 2 "NOT REACHED: node 3 is not full"
before=$(free_mib n3)
stop n2
sleep 30
works() { read -r right _ < <(keys check 100 400 24 50000); deleted=$(keys delete 0 100 24); ((${right:-0} == 300 && ${deleted:-0} == 100)); }
within 40 works && finish 0 "RIGHT: reads and deletions go on; node 3 went from $before MiB free to $(free_mib n3)"
finish 1 "WRONG: node 3 went from $before MiB free to $(free_mib n3), and 70 s after node 2 died ${right:-0} of 300 reads and ${deleted:-0} of 100 deletions work"
