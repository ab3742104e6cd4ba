#!/usr/bin/env bash
# `init --buckets 100000` on three nodes of 512 MiB, which hold 20,000 buckets well. No fault.
# Right: the cluster serves, or `init` is refused and the nodes live on.
# Wrong: `init` is accepted, and nodes run out of heap.
# CONTROL_RUN=1 asks for 2,000 buckets.
source "$(dirname "$0")/../lib/lib.sh"
export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1 2 3)
for k in 1 2 3; do start "n$k" "$(at $k)" "$LHSTORE_CLUSTER"; done
$L init --timeout 200s --buckets "$([ -n "${CONTROL_RUN:-}" ] && echo 2000 || echo 100000)" >"$D/init.log" 2>&1 & PID[init]=$!
ended() { grep -q OutOfMemoryError "$D"/n?.log; }
settled() { ended || ! kill -0 "${PID[init]}"; }
within 240 settled
ended && finish 1 "init was accepted, and a node ended: $(grep -h OutOfMemoryError "$D"/n?.log | head -1)"
wait "${PID[init]}"; code=$?
((code == 0 || code == 2)) || finish 2 "init exited with $code: $(tail -1 "$D/init.log" | cut -c1-200)"
finish 0 "init exited with $code, and no node ended"
