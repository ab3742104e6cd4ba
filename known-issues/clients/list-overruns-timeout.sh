#!/usr/bin/env bash
# Five nodes on a fast link. A row's replicas are paused. One thread lists that row with a timeout of 300 ms, and another reads a 900 KB value elsewhere.
# Right: each listing ends by its deadline. CONTROL_RUN=1 leaves out the other reader.
. "$(dirname "$0")/../lib/lib.sh"; . "$FAULTS/client-lib.sh"
cluster 5
for i in $(seq 8); do $L locate r$i >"$D/r$i" & p[i]=$!; done; wait "${p[@]}"
nodes() { awk '$1 ~ /^[0-9]+$/ { print $1 }' "$D/$1"; }
bad=; for g in $(seq 8); do for b in $(seq 8); do
  only=$(nodes r$b | grep -vxFf <(nodes r$g) | xargs); [ "$(wc -w <<<"$only")" = 2 ] && { good=r$g bad=r$b; break 2; }; done; done
[ -n "$bad" ] || { cat "$D"/r?; finish 2 "no such rows"; }
program Pages "$D" "${MILLIS:-300}" "$([ -n "${CONTROL_RUN:-}" ] && echo 0 || echo 1)" $good $bad; says 40 Pages ready
for k in $only; do kill -STOP "${PID[n$k]}"; done
results 60 Pages >/dev/null; grep ^result "$D/Pages.out"
((list < ${MILLIS:-300} + 500)) || finish 1 "WRONG: a listing took $list ms; the longest get $get"
finish 0 right
