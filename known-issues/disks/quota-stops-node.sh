#!/usr/bin/env bash
# One node. For a few seconds, writes to RocksDB's tables fail with EDQUOT. With CONTROL_RUN=1 they fail with ENOSPC.
# Right: the node waits, and then serves again.
. "$(dirname "$0")/../lib/lib.sh"

gcc -shared -fPIC -DERROR="$([ -n "${CONTROL_RUN:-}" ] && echo ENOSPC || echo EDQUOT)" -o "$D/quota.so" "$HERE/quota.c" || finish 2 "gcc failed"
export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1)
OVER_QUOTA=$D/over LD_PRELOAD=$D/quota.so start n1 "$(at 1)" "$LHSTORE_CLUSTER" --set checkpoint-bytes=1MiB
$L init --timeout 60s --replicas 1 >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
touch "$D/over"
seq -f '{"row":"%0100.0f","column":"c","value":"v"}' 20000 >"$D/rows.jsonl"
$L import "$D/rows.jsonl" >/dev/null 2>&1 & PID[import]=$!
within 120 test -s "$D/over" || finish 2 "NOT REACHED: no table was written"
sleep 5
rm "$D/over"
serves() { $L put row column value --timeout 5s && kill -0 "${PID[n1]}"; }
within 30 serves && finish 0 "RIGHT: the node serves again"
finish 1 "WRONG: the node does not serve: $(grep -m 1 -o 'Cannot use the rows.*' "$D/n1.log")"
