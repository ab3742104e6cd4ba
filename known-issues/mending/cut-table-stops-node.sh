#!/usr/bin/env bash
# Three nodes with 60,000 small keys. One table of the running node 3 is cut to half its length, and `verify` reads all replicas.
# Right: node 3 keeps running and mends itself, as it does if the same half becomes zeros but for the table's last 256 KiB.
# CONTROL_RUN=1 does that instead.
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/mend-lib.sh"

cluster 3 --retention 2s
pages k 60000 100; sleep 10
stop n3; node 3; healthy   # so that no cache has the table
python3 - "${CONTROL_RUN:-}" "$D"/n3/current/rows/*.sst <<'PY' || finish 2 "node 3 has no such table"
import os, sys
name = max((name for name in sys.argv[2:] if b"namedefault" in open(name, "rb").read()[-8000:]), key=os.path.getsize)
size = os.path.getsize(name)
assert size > 1 << 20
with open(name, "r+b") as file:
    if sys.argv[1]:
        file.seek(size // 2); file.write(bytes(size // 2 - (256 << 10)))
    else:
        file.truncate(size // 2)
PY
$L verify --timeout 20s >"$D/verify.out" 2>&1; sleep 3
alive 3 || { wait "${PID[n3]}"; finish 1 "node 3 exited with $?: $(grep -m1 -o 'Cannot read a table.*' "$D/n3.log" | sed "s,$D/,,g")"; }
grep -q 'is damaged' "$D/n3.log" || finish 2 "the damage was not met"
within 60 $L verify || finish 1 "verify fails"
finish 0 "node 3 kept running, and verify passes"
