# shellcheck shell=bash
# Sourced after lib.sh by the recover-* scripts. Node K has the id K, the name nK and the port PORT + K.
SET=() CONTROL=0

# boot K...: starts those nodes with the options in SET. The first CONTROL nodes hold no buckets.
boot() { local k role; for k; do role=any; ((k > CONTROL)) || role=control
  start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER" --role $role "${SET[@]}"; done; }
# up NODES [INIT OPTION...]
up() {
  ALL=$(seq -s ' ' "$1"); export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at $ALL); boot $ALL
  $L init --timeout 90s "${@:2}" >"$D/init.out" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.out") $(grep -h ^lhstore: "$D"/n*.log)"
  healthy
}
healthy() { within 90 $L status --check || finish 2 "the cluster is not healthy"; }
must() { "$@" >"$D/must.out" 2>&1 || finish 2 "setup failed at ${2:-$1}: $(tail -1 "$D/must.out")"; }
lose() { local k; for k; do kill -9 "${PID[n$k]}"; done; for k; do stop "n$k"; done 2>/dev/null; }
signal() { local k; for k in "${@:2}"; do kill "-$1" "${PID[n$k]}" 2>/dev/null; done; }
# besides K...: the other nodes
besides() { local k; for k in $ALL; do [[ " $* " == *" $k "* ]] || printf '%s ' "$k"; done; }
# use K...: later commands are given only those nodes
use() { LHSTORE_CLUSTER=$(at "$@"); }
# fill COUNT [PREFIX]: rows k1, k2, ... with the value "old"
fill() { seq "$1" | sed "s/.*/{\"row\":\"${2:-k}&\",\"value\":\"old\"}/" >"$D/fill.jsonl"; must $L import "$D/fill.jsonl"; }
# count [SCAN OPTION...]: sets KEYS, and SCANNED to 0 only if the scan passed for whole
count() { $L scan "$@" >"$D/scan.out" 2>"$D/scan.err"; SCANNED=$?; KEYS=$(wc -l <"$D/scan.out"); }
oracle_leader() { $L status --json | grep -oP '"oracleLeader" *: *\K\d+'; }
# oracle_failover: kills the oracle's leader, and starts it again
oracle_failover() { local k; k=$(oracle_leader); lose "$k"; sleep 1; boot "$k"; healthy; }

# client COMMAND ARGUMENT...: see Recover.java. In the background, `EXEC=exec client ... &` makes $! the process itself.
client() {
  [[ -d $D/classes ]] || "$JAVA_HOME/bin/javac" -proc:none -d "$D/classes" -cp "$JAR" "$FAULTS/Recover.java" || return 2
  ${EXEC:-} "$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -cp "$JAR:$D/classes" Recover "$@"
}
# survey: writes $D/rows, with a line for each bucket: one of its rows, and its nodes, the leader first
survey() { client rows >"$D/rows" 2>"$D/rows.err" && [[ -s $D/rows ]] || finish 2 "no rows were located: $(tail -1 "$D/rows.err")"; }
# pick [REGEX]: sets ROW, and A, B and C to its nodes, from the first such line of the survey
pick() { read -r ROW A B C < <(grep -E -m1 "${1:-.}" "$D/rows") || finish 2 "no bucket is placed as needed"; }
# shared "K..." K...: how many nodes are in both lists
shared() { local k n=0; for k in "${@:2}"; do [[ " $1 " == *" $k "* ]] && n=$((n + 1)); done; echo $n; }

# recover_lost IDS [OPTION...]: IDS has commas. EXEC works as for client.
recover_lost() {
  local lost=()
  [[ $($L recover --help) == *--lost* ]] && lost=(--lost "$1")
  ${EXEC:-} $L recover "${lost[@]}" "${@:2}"
}
# accept_loss IDS [OPTION...]: the output goes to $D/recover.out, and a failure means that the fault was not reached
accept_loss() { recover_lost "$1" --accept-loss "${@:2}" >"$D/recover.out" 2>&1 || finish 2 "recover failed: $(tail -1 "$D/recover.out")"; }
