#!/usr/bin/env bash
# One node. Its scrub meets a place in a value file whose reads fail with EIO.
# Right: that costs only the values there, and the node goes on.
. "$(dirname "$0")/../lib/lib.sh"

gcc -shared -fPIC -o "$D/bad-sector.so" "$HERE/bad-sector.c" || finish 2 "gcc failed"
export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1)
BAD_SECTOR=$D/bad LD_PRELOAD=$D/bad-sector.so start n1 "$(at 1)" "$LHSTORE_CLUSTER" --set erase-millis=20000
$L init --timeout 60s --replicas 1 >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
$L put large column "$(head -c 30000 /dev/urandom | base64 -w 0)" >/dev/null || finish 2 "the put failed"
touch "$D/bad"
within 120 test -s "$D/bad" || finish 2 "NOT REACHED: nothing read that place"
sleep 3
$L put row column value --timeout 10s >/dev/null 2>&1 && finish 0 "RIGHT: the node still serves"
finish 1 "WRONG: the node does not serve: $(grep -m 1 -o 'Input/output error' "$D/n1.log")"
