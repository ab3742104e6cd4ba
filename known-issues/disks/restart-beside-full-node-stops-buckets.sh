#!/usr/bin/env bash
# Three nodes with default settings. Another program fills node 3's disk but for 24 MiB, and 40 MiB are put without it.
# Long after that, node 2 is restarted once (HOW=TERM, or KILL), with its own sound disk. All three are then up. It needs root.
# Right: the buckets serve again, as they do beside a node that is dead.
# Wrong: they take no put or deletion until an operator acts.
# NO_BYTE_LEFT=1 fills it to the last byte, and NODES=5 FULL_FOR=1 has spare nodes.
# CONTROL_RUN=1 ends the full node's process before the restart, which is the worse fault.
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/../disks/disk-lib.sh"
FILE_SYSTEM=tmpfs disk n3 1024
cluster "${NODES:-3}" --buckets 2
$L put key v 1 >/dev/null || finish 2 "no first put"
leave n3 24
[ -z "${NO_BYTE_LEFT:-}" ] || cat /dev/zero >>"$D/n3/lost+found/other" 2>/dev/null
is() { $L status --timeout 3s | grep -q "$1"; }
within 30 is 'disk full' || finish 2 "node 3 is not full"
python3 -c '
import base64, os
for i in range(800): print("{\"row\":\"page%d\",\"valueBase64\":\"%s\"}" % (i, base64.b64encode(os.urandom(50000)).decode()))' |
  $L import - >"$D/import.log" 2>&1 || finish 2 "the import failed: $(tail -1 "$D/import.log")"
[ -z "${CONTROL_RUN:-}" ] || stop n3
sleep "${FULL_FOR:-20}"
serves() { { seq -f 'put key%g v 2' 60; echo commit; } | $L txn --timeout 5s; }
within 10 serves || finish 2 "the buckets did not go on without node 3"
kill "-${HOW:-TERM}" "${PID[n2]}"; wait "${PID[n2]}" 2>/dev/null
node 2
began=$SECONDS
within 45 serves && finish 0 "the bucket serves $((SECONDS - began)) s after the restart"
$L status; serves; { seq -f 'delete key%g v' 60; echo commit; } | $L txn --timeout 5s; $L export - --timeout 5s | wc -l
for n in "${PID[@]}"; do kill -0 "$n" || finish 2 "a node has ended"; done
$L node trust --all; echo "node trust --all: exit $?"; within 15 serves && echo "it serves after node trust --all"
rm "$D/n3/lost+found/other"; within 40 serves && echo "it serves once node 3 has room"
finish 1 "no commit in all buckets for 45 s after one restart, with every node up and two sound, current disks"
