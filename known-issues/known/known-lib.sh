# shellcheck shell=bash
# Sourced after lib.sh by the scripts here. It needs root, unshare, ip and jq; the scripts that cut links also nft and setpriv.
. "$FAULTS/recover-lib.sh"
export LHSTORE_JAVA_OPTS="${LHSTORE_JAVA_OPTS:-} -Dio.netty.machineId=02:00:00:00:00:01" # The namespace has no hardware address.
trigger() { [ -z "${CONTROL_RUN:-}" ]; }
status() { $L status --json 2>/dev/null | jq -r "$1"; }
last() { tail -n 1 "$1" | sed "s|$D/||g"; }
# known COMMAND ARGUMENT...: see Known.java. In the background, `EXEC=exec known ... &` makes $! the process itself.
known() {
  [[ -d $D/known ]] || "$JAVA_HOME/bin/javac" -nowarn -proc:none -d "$D/known" -cp "$JAR" "$HERE/Known.java" || return 2
  ${EXEC:-} "$JAVA_HOME/bin/java" -Xmx768m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -cp "$JAR:$D/known" Known "$@"
}
# verdict COMMAND ARGUMENT...: ends with the last line of Known.java, which is "0 ...", "1 ..." or "2 ..."
verdict() { local line
  known "$@" >"$D/known.out" 2>&1; sed '$d' "$D/known.out"; line=$(last "$D/known.out")
  [[ $line == [012]\ * ]] || finish 2 "Known $1 failed: $line"
  finish "${line:0:1}" "${line:2}"; }
# as K COMMAND...: with the group id of node K, by which nftables tells who connects
as() { setpriv --regid=$((7000 + $1)) --clear-groups "${@:2}"; }
# marked: from now on each node starts with its own group id
marked() { boot() { local k role; for k; do role=any; ((k > CONTROL)) || role=control
  L="setpriv --regid=$((7000 + k)) --clear-groups $L" start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER" --role $role "${SET[@]}"; done; }; }
# block A B: what A sends on its connections to node B is dropped
block() { nft "table inet links { chain out { type filter hook output priority 0;
  meta skgid $((7000 + $1)) tcp dport $((PORT + $2)) drop; }; }" || finish 2 "nft failed"; }
sever() { block "$1" "$2"; block "$2" "$1"; }
mend() { nft flush ruleset; }
# rows COUNT COLUMN VALUE [PREFIX]
rows() { seq "$1" | sed "s/.*/{\"row\":\"${4:-k}&\",\"column\":\"$2\",\"value\":\"$3\"}/" >"$D/rows.jsonl"; must $L import "$D/rows.jsonl"; }
# bulk COUNT BYTES [PREFIX]: rows of random text
bulk() { head -c $(($1 * $2 * 3 / 4)) /dev/urandom | base64 -w "$2" |
  awk -v p="${3:-bulk}" '{ printf "{\"row\":\"%s%d\",\"value\":\"%s\"}\n", p, NR, $0 }' >"$D/bulk.jsonl"; must $L import "$D/bulk.jsonl"; rm "$D/bulk.jsonl"; }
faketime_lib() { FAKE=${FAKETIME_LIB:-$(ls /usr/lib/*/faketime/libfaketimeMT.so.1 2>/dev/null | head -1)}; [ -f "$FAKE" ] || finish 2 "no libfaketime"; }
