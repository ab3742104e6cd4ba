#!/usr/bin/env bash
# Three nodes with default settings. Node 3's disk is just full: nearly all of its reserve is free, and it misses only 8 MiB.
# It is restarted cleanly. 20 s later node 2 dies. It needs root.
# Right: puts may be refused, but reads and deletions go on.
# Wrong: buckets wait under the restart rule, however long ago the restart was.
# CONTROL_RUN=1 leaves the restart out, and CONTROL_RUN=room leaves the disk its room.
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/../disks/disk-lib.sh"
FILE_SYSTEM=tmpfs disk n3 1024
cluster 3 --buckets 2
$L put key v 1 >/dev/null || finish 2 "no first put"
is() { $L status --timeout 3s | grep -q "$1"; }
if [ "${CONTROL_RUN:-}" != room ]; then leave n3 58; within 30 is 'disk full' || finish 2 "node 3 is not full"; fi
python3 -c '
import base64, os
for i in range(200): print("{\"row\":\"page%d\",\"valueBase64\":\"%s\"}" % (i, base64.b64encode(os.urandom(40000)).decode()))' |
  $L import - >"$D/import.log" 2>&1 || finish 2 "the import failed: $(tail -1 "$D/import.log")"
sleep 3
if [ "${CONTROL_RUN:-}" != 1 ]; then kill "${PID[n3]}"; wait "${PID[n3]}"; node 3; fi
sleep "${UP_FOR:-20}"
[ "${CONTROL_RUN:-}" = room ] || is 'disk full' || finish 2 "node 3 is not up and full"
stop n2
began=$SECONDS
serves() { [ "$($L get key v --timeout 5s)" = 1 ] && { seq -f 'delete other%g v' 60; echo commit; } | $L txn --timeout 5s; }
within 40 serves && finish 0 "reads and deletions go on, $((SECONDS - began)) s after the death"
$L status; serves
finish 1 "buckets have no leader 40 s after one node died, though the full node has $(free_mib n3) MiB free"
