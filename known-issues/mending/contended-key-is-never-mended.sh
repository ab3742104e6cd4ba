#!/usr/bin/env bash
# Three nodes. Under a hold, as of a backup, 5,000 transactions that write one key with a long name end in conflicts. Then one bit flips in
# that key's value on the leader. The other two replicas are sound and up.
# Right: the key is mended, and can be read within 40 s. CONTROL_RUN=1 has only 200 conflicts.
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/mend-lib.sh"

cluster 3 --buckets 8
ROW=https://example.org/$(seq 2000 | tr -d "\n" | head -c 6000)$(seq 500 | tr -d "\n")
{ printf 'the-value-of-the-page'; head -c 2000 /dev/urandom; } >"$D/value"
must $L put "$ROW" --file "$D/value"
must $L hold create nightly --for 6h
count=5000; [ -z "${CONTROL_RUN:-}" ] || count=200
conflicts=$("$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -cp "$JAR" "$HERE/Conflicts.java" "$LHSTORE_CLUSTER" "$ROW" $count 2>"$D/conflicts.log")
[ "$conflicts" = $count ] || finish 2 "only $conflicts conflicts: $(tail -1 "$D/conflicts.log")"
must $L txn <<<"$(for i in $(seq 40); do echo "put filler$i $(head -c 2000 /dev/urandom | od -An -v -tx1 | tr -d ' \n')"; done; echo commit)"
$L scan >/dev/null; sleep 2; place "$ROW"
flip_at "$LEADER" the-value-of-the-page || finish 2 "the value is not on the disk yet"
$L get "$ROW" --raw --timeout 40s 2>"$D/get.err" | cmp -s - "$D/value" ||
  finish 1 "$($L status | head -1); the read fails: $(tail -1 "$D/get.err" | sed 's/https:[^"]*/.../' | cut -c1-220)"
grep -q 'rows are damaged' "$D/n$LEADER.log" || finish 2 "the damage was not met"
finish 0 "the key was mended and read"
