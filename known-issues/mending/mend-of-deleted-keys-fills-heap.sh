#!/usr/bin/env bash
# Three nodes of 512 MiB. One row gets 500,000 columns of 400 bytes, as a queue or a much linked page does, and is then deleted. Node 3 is
# stopped right after that, and the other two clean the row up. Meanwhile the last 8 KiB of one of node 3's tables become zeros.
# Right: node 3 starts, mends itself and stays up. CONTROL_RUN=1 leaves the table alone.
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/mend-lib.sh"

cluster 3 --retention 1h
python3 -c '
import hashlib
for i in range(500000):
    print("{\"row\":\"example.org/\",\"column\":\"from:https://%s/\",\"value\":\"\"}" % hashlib.shake_128(b"%d" % i).hexdigest(193))' >"$D/in.jsonl"
must $L import "$D/in.jsonl"; rm "$D/in.jsonl"
must $L put other kept
must $L delete --row-prefix example.org/
healthy; sleep 2
stop n3
must $L configure --retention 5s
sleep 35

# The largest table of the family `notes`, which lists the deletions.
[ -n "${CONTROL_RUN:-}" ] || python3 - "$D"/n3/current/rows/*.sst <<'PY' || finish 2 "node 3 has no such table"
import os, sys
tables = [name for name in sys.argv[1:] if b"namenotes" in open(name, "rb").read()[-8000:]
          and os.path.exists(name.replace("/rows/", "/parities/") + ".parity")]
name = max(tables, key=os.path.getsize)
with open(name, "r+b") as file:
    file.seek(-8192, os.SEEK_END); file.write(bytes(8192))
PY

is_over() { ! alive 3 || $L status --check; }
for start in 1 2; do
  : >"$D/n3.log"; node 3; began=$SECONDS
  sleep 15; within 70 is_over || finish 1 "node 3 is not healthy $((SECONDS - began)) s after start $start: $($L status | head -1)"
  alive 3 && break
  wait "${PID[n3]}"; echo "start $start: exit $? after $((SECONDS - began)) s: $(grep -m1 OutOfMemory "$D/n3.log")"
  ((start < 2)) || finish 1 "node 3 ran out of heap at each of its 2 starts"
done
((start == 1)) || finish 1 "node 3 died at its first start"
finish 0 "node 3 stayed up, and the cluster is healthy"
