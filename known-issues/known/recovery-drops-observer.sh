#!/usr/bin/env bash
# While node 3 is down, an observer is defined, a hold is created and the retention time is raised. Then nodes 1 and 2
# are lost, and the cluster is recovered from node 3. In the control run, node 3 goes down after those orders.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/known-lib.sh"
up 3 --buckets 2
trigger && lose 3
must $L configure --retention 1d; must $L hold create audit --for 7d; must known define
sleep 2; trigger || lose 3
lose 1 2; boot 3; use 3; sleep 5
accept_loss 1,2
cat "$D/recover.out"
rows 100 content new page
missing=
$L observers | grep -q '^index ' || missing+="the observer, "
$L hold list | grep -q ^audit || missing+="the hold, "
$L configure | grep -qE '1d|24h' || missing+="the retention time, "
[ -n "$missing" ] || finish 0 "RIGHT: all three orders stand"
must known define; must known drain none; read -r _ unseen _ < <(last "$D/must.out")
grep -qE 'index|audit' "$D/recover.out" && finish 0 "RIGHT: the report names what was lost"
finish 1 "WRONG: ${missing}which were acknowledged, are gone unnamed; $unseen of 100 pages written after the recovery never got a run"
