#!/usr/bin/env bash
# Three transactions of 64 MB on nodes of 512 MiB. A checkpoint passes all locks through native memory at once. Control: 4 MB each.
# Right: no node's process has ever held more than its --memory.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
size=64; [ -z "${CONTROL_RUN:-}" ] || size=4
cluster 3
program OneRow first 6 a $size b $size c $size; says 200 OneRow ended
peak=$(for k in 1 2 3; do awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/${PID[n$k]}/status"; done | sort -n | tail -1)
[ -n "$peak" ] || finish 2 "the nodes have ended"
finish $((peak > 512)) "the largest of the nodes of 512 MiB took $peak MiB"
