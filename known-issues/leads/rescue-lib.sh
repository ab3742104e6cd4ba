# shellcheck shell=bash
# Sourced after lib.sh. One node, whose rows are written after each MiB of log.
source "$HERE/../mending/mend-lib.sh"
export XDG_STATE_HOME=$D/state
SET=(--set checkpoint-bytes=1MiB) ROWS=$D/n1/current/rows
rows() { seq "$1" "$2" | sed "s/.*/{\"row\":\"k&\",$3}/"; }
# tables: those with keys. The others hold the node's state.
tables() { ls "$D/n1/current/parities" | sed -n 's/.parity$//p'; }
# flush: a large value leads to a checkpoint, and so to a new table
flush() {
  local before; before=$(tables); newer() { tables | grep -vxF "$before"; }
  head -c 1500000 /dev/urandom >"$D/filler"; must $L put "filler$RANDOM" --file "$D/filler"
  within 30 newer || finish 2 "no table was written"; sleep 3
}
write_old() { rows 1 1500 '"value":"old"' >"$D/rows"; must $L import "$D/rows"; flush; }
write_new() { { rows 1 1000 '"value":"new"'; rows 1001 1500 '"deleted":true'; } >"$D/rows"; must $L import "$D/rows"; flush; }
# rescue: starts the node, which sets its data aside. Sets CODE, and NEW and OLD to the numbers of such values that rescue prints.
rescue() {
  node 1
  within 60 test -d "$D/n1/damaged" || finish 2 "NOT REACHED: nothing was set aside: $(tail -1 "$D/n1.log")"
  stop n1
  $L node rescue "$D/n1/damaged" >"$D/keys.jsonl" 2>"$D/rescue.err"; CODE=$?
  NEW=$(grep -c '"new"' "$D/keys.jsonl") OLD=$(grep -c '"old"' "$D/keys.jsonl")
}
