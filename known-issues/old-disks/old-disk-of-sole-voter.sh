#!/usr/bin/env bash
# Node 1's folder is copied while a recovery has left it the only voter. The cluster grows back to three replicas and is
# healthy. Then node 1 alone returns with that copy: one old disk of three. It is a quorum by itself.
# From a checkout's root. Exit 1: the bug shows. 0: it does not. 2: not reached.
# CONTROL_RUN=1: the copy is taken once there are three replicas again. OTHERS_UP=1: nodes 4 and 5 never stop or pause.
PORT=${PORT:-7400}; source known-issues/lib/lib.sh
ALL=$(at 1 2 3 4 5)
up() { local k; for k; do start n$k "$(at $k)" "$ALL"; done; }
lh() { $L "$@" --cluster "$ALL"; }
through() { $L "${@:2}" --cluster "$(at "$1")" --timeout 15s 2>&1 | tail -1 | cut -c1-150; }
up 1 2 3
within 60 $L init --cluster "$(at 1 2 3)" --buckets 2 && lh put k before || finish 2 "no cluster"
within 60 lh status --check; sleep 2
stop n2 n3; sleep 5
within 90 lh recover --lost 2,3 --accept-loss && within 60 lh get k || finish 2 "no recovery"
if [[ ! ${CONTROL_RUN:-} ]]; then stop n1; cp -a "$D/n1" "$D/copy"; up 1; fi
up 4 5; within 120 lh status --check || finish 2 "did not grow back"
if [[ ${CONTROL_RUN:-} ]]; then stop n1; cp -a "$D/n1" "$D/copy"; up 1; within 60 lh status --check || finish 2 "not back"; fi
lh put k after || finish 2 "put failed"
lh status; lh locate k

echo "node 1 returns with the copy"
stop n1; [[ ${OTHERS_UP:-} ]] || stop n4 n5
rm -rf "$D/n1"; mv "$D/copy" "$D/n1"; up 1
got=$(through 1 get k); echo "get k: '$got' (the last acknowledged put wrote 'after')"
echo "put j: '$(through 1 put j acknowledged)'"
[[ ${OTHERS_UP:-} ]] || up 4 5
sleep 20
for k in 1 4; do for key in k j; do echo "through node $k, $key = $(through $k get $key)"; done; done
lh status --timeout 5s; lh verify --timeout 5s; grep -h -A1 ' ERROR ' "$D"/n*.log | cut -c1-250
[[ $got == before ]] && finish 1 "WRONG: an acknowledged commit was missing from a new snapshot"
finish 0 "right: no wrong answer"
