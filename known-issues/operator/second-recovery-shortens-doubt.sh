#!/usr/bin/env bash
# After a backup, a transaction moves 40 of 100 between two buckets. The first loses all its disks, and `recover` leaves it awaiting its data.
# Before it is refilled, another node is lost, so that the refill comes with a second `recover`. (Two replicas, to need fewer nodes.)
# Right: one of the reports lists the transaction's surviving half. CONTROL_RUN=1 leaves the second loss out.
source "$(dirname "$0")/../lib/lib.sh"; source "$FAULTS/recover-lib.sh"
up 6 --replicas 2 --buckets 8
survey; pick
while read -r OTHER nodes; do (($(shared "$nodes" "$A" "$B") <= 1)) && break; done <"$D/rows"
must $L put "$ROW" 100; must $L put "$OTHER" 0; must $L backup "$D/backup"
printf 'put %s 60\nput %s 40\ncommit\n' "$ROW" "$OTHER" >"$D/txn"; must $L txn <"$D/txn"; sleep 3
fill 60 later; sleep 2
lose "$A" "$B"; use $(besides "$A" "$B"); sleep 4
recover_lost "$A,$B" --accept-loss | tee "$D/all.out"
second=()
if [[ ! ${CONTROL_RUN:-} ]]; then
  bare=$(while read -r row nodes; do (($(shared "$nodes" "$A" "$B") == 2)) && echo "$row"; done <"$D/rows")
  sleep 12; survey
  hosts=$(grep -wF "$bare" "$D/rows" | cut -d ' ' -f 2-); read -r X _ < <(besides "$A" "$B" $hosts)
  [[ $X ]] || finish 2 "no node is placed as needed"
  lose "$X"; use $(besides "$A" "$B" "$X"); sleep 4; second=(--lost "$X")
fi
$L recover "${second[@]}" --accept-loss --backup "$D/backup" | tee -a "$D/all.out"
[[ $($L get "$ROW") == 100 && $($L get "$OTHER") == 40 ]] || finish 2 "the transaction was not torn"
grep -qF "($OTHER, " "$D/all.out" && finish 0 "RIGHT: a report names $OTHER"
finish 1 "WRONG: $ROW has 100 and $OTHER 40, and no report lists $OTHER: the time in doubt starts after that commit"
