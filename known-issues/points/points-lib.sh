# shellcheck shell=bash
# Sourced after lib.sh by the scripts here.
. "$FAULTS/backup-lib.sh"
export XDG_STATE_HOME=$D/state
# on K COMMAND...: a command for the cluster of node K
on() { LHSTORE_CLUSTER=$(at "$1") $L "${@:2}"; }
control() { [ -n "${CONTROL_RUN:-}" ]; }
# points PLACE: the timestamps of its restore points, the oldest first
points() { $L backup "$1" --list 2>/dev/null | awk 'NR > 1 { print $2 }'; }
newest() { points "$1" | tail -1; }
# next_point K PLACE: waits for a point that has all that the cluster of node K has committed, and sets POINT
next_point() {
  local now; now=$(on "$1" hold create now --for 1m 2>/dev/null) && on "$1" hold release now 2>/dev/null || finish 2 "SETUP: no timestamp"
  later() { POINT=$(newest "$2"); ((${POINT:-0} > now)); }
  within 90 later "$@" || finish 2 "SETUP: no new restore point came"
}
# unreplicated: a cluster with one replica, whose buckets are on the nodes 2 and 3
unreplicated() {
  start n1 "$(at 1)" "$(at 1 2 3)" --role control; start n2 "$(at 2)" "$(at 1 2 3)"; start n3 "$(at 3)" "$(at 1 2 3)"
  setup env LHSTORE_CLUSTER="$(at 1 2 3)" $L init --replicas 1 --buckets 4 --timeout 120s
  setup within 90 on 1 status --check
}
# lose_buckets: node 2 of that cluster is lost for good, and its buckets await their data
lose_buckets() {
  local id; id=$(on 1 status | awk -v address="$(at 2)" '$2 == address { print $1 }')
  stop n2; sleep 5
  on 1 recover --lost "$id" --accept-loss >"$D/recover.log" 2>&1
  grep -q 'no survivor' "$D/recover.log" || finish 2 "NOT REACHED: $(last "$D/recover.log")"
}
