#!/usr/bin/env bash
# Three nodes with 256 MB of values of 8 KB, and the default retention time. Node 3 has a disk of its own, of 512 MiB: twice its data.
# While it is stopped, one of its tables goes missing, which has 11 KB: the last 300 small keys.
# Right: node 3 mends itself, and the cluster is healthy within 140 s, which is twice the retention time.
# CONTROL_RUN=1 leaves the table alone. It needs root, for a mount namespace.
if [ -z "${MEND_UNSHARED:-}" ]; then MEND_UNSHARED=1 exec unshare --mount "$(readlink -f "$0")"; fi
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/mend-lib.sh"

mkdir "$D/n3" && mount -t tmpfs -o size=512m none "$D/n3" || finish 2 "could not mount a disk"
MOUNTED=$D/n3
free_mib() { df -m --output=avail "$D/n3" | tail -1 | tr -d ' '; }
# A short retention time at first only makes the node write its tables sooner.
cluster 3 --retention 10s
pages old 32000 8000; healthy; sleep 15
{ seq 300 | sed 's/.*/put small& x/'; echo commit; } >"$D/txn"; must $L txn <"$D/txn"; sleep 20
must $L configure --retention 60s
stop n3
[ -n "${CONTROL_RUN:-}" ] || python3 - "$D"/n3/current/rows/*.sst <<'PY' || finish 2 "node 3 has no such table"
import os, sys
name = max(name for name in sys.argv[1:] if b"namedefault" in open(name, "rb").read()[-8000:] and os.path.getsize(name) > 8000)
print("a table of", os.path.getsize(name), "bytes goes missing")
os.remove(name)
PY
echo "$(free_mib) MiB are free"
must $L put later x
node 3; began=$SECONDS
is_over() { $L status --check || { sleep 4; false; }; }
sleep 10; within 130 is_over || finish 1 "after $((SECONDS - began)) s, $(free_mib) MiB are free: $($L status | head -1)"
finish 0 "healthy after $((SECONDS - began)) s, with $(free_mib) MiB free"
