# shellcheck shell=bash
# Sourced after lib.sh by the scripts here. Node K has the id K, the name nK and the port PORT + K.
trap '{ for p in "${PID[@]}"; do kill -CONT "$p"; kill -9 "$p"; done; wait; [ -z "${KEEP_LOGS:-}" ] || cp "$D"/*.log "$KEEP_LOGS"
  [ -z "${MOUNTED:-}" ] || umount "$MOUNTED"; rm -rf "$D"; } 2>/dev/null' EXIT
SET=()
node() { local k; for k; do start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER" --loops 1 "${SET[@]}"; done; }
# cluster COUNT [INIT OPTION...]
cluster() {
  export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at $(seq "$1"))
  node $(seq "$1")
  $L init --timeout 90s "${@:2}" >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
  healthy
}
healthy() { within "${1:-90}" $L status --check || finish 2 "the cluster did not get healthy"; }
must() { "$@" >"$D/must.out" 2>&1 || finish 2 "setup failed at ${2:-$1}: $(tail -1 "$D/must.out")"; }
alive() { kill -0 "${PID[n$1]}" 2>/dev/null; }
# place ROW: sets LEADER, and OTHERS to the other nodes of that row's bucket
place() { local where; where=$($L locate "$1") || finish 2 "locate failed"
  LEADER=$(awk '$3 == "leader" { print $1 }' <<<"$where"); OTHERS=$(awk '$3 == "follower" { printf "%s ", $1 }' <<<"$where"); }
# flip_at K TEXT: inverts one bit in that node's value files, 100 bytes after the text. Fails if no file has it.
flip_at() { python3 - "$2" "$D/n$1"/current/values/*.values <<'PY'
import os, sys
found = False
for name in sys.argv[2:]:
    with open(name, "r+b") as file:
        data = file.read()
        at = data.find(sys.argv[1].encode())
        if at >= 0 and at + 100 < len(data):
            file.seek(at + 100); file.write(bytes([data[at + 100] ^ 1])); file.flush(); os.fsync(file.fileno())
            found = True
sys.exit(not found)
PY
}
# pages PREFIX COUNT BYTES: imports rows with random values
pages() { python3 -c '
import base64, os, sys
for i in range(int(sys.argv[2])):
    print("{\"row\":\"%s%d\",\"valueBase64\":\"%s\"}" % (sys.argv[1], i, base64.b64encode(os.urandom(int(sys.argv[3]))).decode()))' "$@" |
  $L import - >"$D/import.out" 2>&1 || finish 2 "the import failed: $(tail -1 "$D/import.out")"; }
