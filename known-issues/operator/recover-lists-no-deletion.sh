#!/usr/bin/env bash
# While one replica of a bucket is down, a transaction moves a value into that bucket: it puts a row there, and deletes a row of
# another bucket. The first bucket's other two disks are lost. Nothing is cleaned up: the retention time is an hour.
# Right: `recover --accept-loss` lists the deleted row as in doubt (recovery.md: it lacks only "deletions that have been cleaned up").
# With CONTROL_RUN=1 the transaction overwrites that row instead.
source "$(dirname "$0")/../lib/lib.sh"; source "$FAULTS/recover-lib.sh"
up 6 --buckets 16 --retention 1h
survey; pick
while read -r OTHER nodes; do (($(shared "$nodes" "$A" "$B" "$C") <= 1)) && break; done <"$D/rows"
[[ $OTHER ]] || finish 2 "no bucket is placed as needed"
must $L put "$OTHER" precious; must $L put "$ROW" empty; sleep 2
lose "$C"
half="delete $OTHER"; [[ ${CONTROL_RUN:-} ]] && half="put $OTHER moved"
printf 'put %s precious\n%s\ncommit\n' "$ROW" "$half" >"$D/txn"; must $L txn <"$D/txn"; sleep 5
lose "$A" "$B"; use $(besides "$A" "$B"); boot "$C"
sleep 8; must $L node trust "$C"
accept_loss "$A,$B"; cat "$D/recover.out"
[[ $($L get "$ROW") == empty && $($L get "$OTHER") != precious ]] || finish 2 "the transaction was not torn"
grep -qF "($OTHER, " "$D/recover.out" && finish 0 "RIGHT: the report names $OTHER"
finish 1 "WRONG: the value is in neither $ROW nor $OTHER, and the report does not list the deletion of $OTHER"
