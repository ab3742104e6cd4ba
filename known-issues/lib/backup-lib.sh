# shellcheck shell=bash
# Sourced after lib.sh by the scripts about backup and restore. S3 is always FaultyS3.java on loopback, with made-up keys.
unset "${!AWS_@}" LHSTORE_CLUSTER LHSTORE_TLS
export AWS_ENDPOINT_URL=http://127.0.0.1:$((PORT + 19)) AWS_ACCESS_KEY_ID=madeup AWS_SECRET_ACCESS_KEY=madeup AWS_EC2_METADATA_DISABLED=true

setup() { "$@" >"$D/setup.log" 2>&1 || finish 2 "SETUP: $* failed: $(last "$D/setup.log")"; }
last() { tail -n 1 "$1" | sed "s|$D/||g"; }
# on K COMMAND...: a command for the cluster of node K
on() { $L "$2" --cluster "$(at "$1")" "${@:3}"; }
# alone K [INIT OPTION...]: a cluster of one node
alone() { start "n$1" "$(at "$1")" "$(at "$1")"; setup on "$1" init --replicas 1 "${@:2}"; setup within 30 on "$1" status --check; }
# fill K COUNT [VALUE]: the rows k1, k2 and so on
fill() { seq "$2" | sed "s/.*/{\"row\":\"k&\",\"value\":\"${3:-old}\"}/" >"$D/fill.jsonl"; setup on "$1" import "$D/fill.jsonl"; }
# count K: how many of those it has
count() { on "$1" scan --row-prefix k | wc -l; }

# s3 NAME[=N]: prints or sets a knob of the stand-in
s3() { curl -fsS --noproxy '*' "$AWS_ENDPOINT_URL/_?$1"; }
counted() { (($(s3 "$1") > 0)); }
start_s3() { "$JAVA_HOME/bin/java" -Xmx1g "$FAULTS/FaultyS3.java" $((PORT + 19)) madeup >"$D/s3.log" 2>&1 & PID[s3]=$!; setup within 30 s3 latency; }

# behind NAME K COMMAND...: starts a command, with its output in $D/NAME.log
behind() { $L "$3" --cluster "$(at "$2")" "${@:4}" >"$D/$1.log" 2>&1 & PID[$1]=$!; }
gone() { ! kill -0 "${PID[$1]}" 2>/dev/null; }
# ended NAME SECONDS: waits for it and sets $code, or fails if it still runs
ended() { within "$2" gone "$1" || return 1; wait "${PID[$1]}"; code=$?; unset "PID[$1]"; }

# saved COUNT BUCKETS [COMMAND...]: S3 gets a backup of that many rows, and of what the command adds, at $SAVED
SAVED=s3://backups/saved
saved() { start_s3; alone 0 --buckets "$2"; fill 0 "$1"; (($# < 3)) || setup "${@:3}"; setup on 0 backup $SAVED; stop n0; }
# restore_partly K: starts the command named restore. It checks the files, and loads half of each until `s3 hold=0`.
restore_partly() {
  s3 hold=1 >/dev/null
  behind restore "$1" restore $SAVED
  within 60 counted held || finish 2 "NOT REACHED: the restore was not caught halfway: $(last "$D/restore.log")"
  sleep 4
}
# delete K FILE: deletes the rows that the file lists, in one transaction
delete() { { sed 's/^/delete /' "$2"; echo commit; } | on "$1" txn --timeout 10s >"$D/delete.log" 2>&1; }
# back K FILE: how many of the rows that the file lists exist
back() { on "$1" scan --row-prefix k | cut -f1 | grep -cxFf "$2"; }
