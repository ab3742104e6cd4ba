#!/usr/bin/env bash
# Three nodes. While node 3 refills beside `damaged/`, another program takes the last byte of its disk in one go.
# With CONTROL_RUN=1 that program leaves 40 MiB.
# Right: the other two nodes have all the data, so node 3 deletes `damaged/`.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"

NODE_OPTIONS="--set snapshot-bytes-per-second=8MiB"
for k in 1 2 3; do disk "n$k" 1024; done
cluster 3 --buckets 8
(($(keys put 0 3000 24 65000) == 3000)) || finish 2 "SETUP: the keys were not stored: $(tail -1 "$D/keys.log")"
within 30 $L status --check || finish 2 "SETUP: not healthy after the load"
stop n3; mv "$D"/n3/{current,damaged}; node 3
within 60 grep -q 'bucket.*taking a snapshot' "$D/n3.log" || finish 2 "NOT REACHED: the refill did not begin"
kill -STOP "${PID[n3]}"
leave n3 40
[ -n "${CONTROL_RUN:-}" ] || cat /dev/zero >"$D/n3/lost+found/rest" 2>/dev/null
kill -CONT "${PID[n3]}"
within 40 test ! -d "$D/n3/damaged" && finish 0 "RIGHT: node 3 deleted damaged/"
finish 1 "WRONG: after 40 s damaged/ is still there, and $(free_mib n3) MiB are free"
