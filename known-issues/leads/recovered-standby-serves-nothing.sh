#!/usr/bin/env bash
# Standby.md: a standby that is recovered "stops following for good. It says why, and keeps its last snapshot, less whatever
# its own recovery lost." A standby of three nodes has 1,000 keys, which were copied long ago. Two nodes are lost, and it is recovered.
# Right: gets and `export` see the snapshot that `standby status` names, as they do when it stops because its feed is dropped (the control run).
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/../reports/sites-lib.sh"
export XDG_STATE_HOME=$D/state
EAST=$(at 1) WEST=$(at 11 12 13)
site 1; site 11 12 13
rows 1 1000 v >"$D/rows"; must $L import "$D/rows" --cluster "$EAST"
must $L standby start --of "$EAST" --cluster "$WEST"
within 90 has "$WEST" k1 v || finish 2 "the standby does not follow"
sleep 10
export LHSTORE_CLUSTER=$(at 11)
if [[ $TRIGGER ]]; then
  ids=$($L status | awk -v a="$(at 12)" -v b="$(at 13)" '$2 == a || $2 == b { print $1 }' | paste -sd,)
  lose 12 13; sleep 5
  must $L recover --lost "$ids" --accept-loss --timeout 90s
else
  must $L feed drop "$($L feed list --cluster "$EAST" | grep -o '^standby-[^ ]*')" --cluster "$EAST"
fi
within 60 is_standby "$LHSTORE_CLUSTER" stopped || finish 2 "NOT REACHED: $($L standby status)"
$L standby status
whole() { $L export - --timeout 10s >"$D/export" 2>"$D/export.err" && (($(wc -l <"$D/export") == 1000)); }
within 40 whole && finish 0 "the stopped standby serves its snapshot"
get=$($L get k1 --timeout 10s 2>&1)
$L standby promote; within 60 whole; echo "after a promotion, export gives $(wc -l <"$D/export") keys"
finish 1 "the recovered standby names a snapshot, but serves no key of it: $get"
