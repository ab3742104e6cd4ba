#!/usr/bin/env bash
# A cluster is upgraded from 0.3.0 to feature level 4 without node 3, which died and was removed before. Later one old disk of
# the replicas {1,4,5} revives the former group {1,2,3}, since node 3 still runs 0.3.0 and counts the emptied node's word.
# Exit 1: the bug shows. 0: it does not. 2: not reached.
# CONTROL_RUN=1: node 3 returns with this build. SWAP=1: the old copy is node 2's, which holds no replica, and node 1 is empty.
PORT=${PORT:-7400}; source known-issues/lib/lib.sh
ALL=$(at 1 2 3 4 5) OLD_L=$RELEASES/e2ab588/bin/lhstore
up() { local k; for k; do start n$k "$(at $k)" "$ALL" --set repair-millis=3000; done; }
up_old() { L=$OLD_L up "$@"; }
lh() { $L "$@" --cluster "$ALL"; }
is() { lh status --json --timeout 5s | jq -e "$1"; }
holds_none() { is "[.nodes[] | select(.id == $1 and .replicas > 0)] == [] and .underReplicated == 0"; }
OLD=1 EMPTY=2; [[ ${SWAP:-} ]] && OLD=2 EMPTY=1
up_old 1 2 3
within 60 $OLD_L init --cluster "$(at 1 2 3)" --buckets 2 && lh put k before || finish 2 "no cluster"
echo "nodes 1 and 2 are upgraded; the folder of node $OLD is copied first"
for k in $EMPTY $OLD; do
  stop n$k; [[ $k == "$OLD" ]] && cp -a "$D/n$k" "$D/copy"
  up $k; within 60 lh status --check || finish 2 "node $k did not come back"
done
echo "node 3 dies; nodes 4 and 5 take over from nodes 3 and 2"
stop n3; up 4; within 60 is 'any(.nodes[]; .id == 4)' && within 90 holds_none 3 && within 30 lh node remove 3 || finish 2 "no repair"
up 5; within 60 is 'any(.nodes[]; .id == 5)' && within 30 lh node drain 2 && within 90 holds_none 2 || finish 2 "no drain"
within 60 lh node remove 2 && within 60 lh status --check && within 30 is '.featureLevel >= 4' || finish 2 "not healthy at level 4"
lh put k after || finish 2 "put failed"
lh status; lh locate k

echo "all stop. Node $OLD returns with the copy, node 3 as it was, and node $EMPTY's address with an empty folder"
stop n1 n2 n4 n5; rm -rf "$D/n$EMPTY" "$D/n$OLD"; mv "$D/copy" "$D/n$OLD"
up $OLD $EMPTY; if [[ ${CONTROL_RUN:-} ]]; then up 3; else up_old 3; fi
got=$(lh get k --timeout 30s | tail -1); echo "get k: '$got' (the last acknowledged put wrote 'after')"
lh put j acknowledged --timeout 5s; echo "put j: exit $?"
lh status --timeout 5s
[[ $got == before ]] && finish 1 "WRONG: an acknowledged commit was missing from a new snapshot"
finish 0 "right: no wrong answer"
