# shellcheck shell=bash
# Sourced after lib.sh by the scripts about the client and observers.
# cluster COUNT [INIT OPTION...]: nodes n1, n2 ... on PORT+1, PORT+2 ..., whose ids are those numbers.
# With PROXIED=1, all that goes to a node or back passes a proxy, which `delay` controls.
cluster() { local k
  export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at $(seq "$1"))
  [ -z "${PROXIED:-}" ] || program ClientDelay "$PORT" "$1" "$D"
  for k in $(seq "$1"); do start "n$k" "$(at $((k + 10 * ${PROXIED:-0})))" "$LHSTORE_CLUSTER" --advertise "$(at "$k")"; done
  $L init --timeout 60s "${@:2}" >"$D/init.log" 2>&1 || { tail -n 3 "$D"/n*.log; finish 2 "init failed: $(tail -1 "$D/init.log")"; }; }
# delay MILLIS K...: each way, on every connection to those nodes
delay() { local k; for k in "${@:2}"; do echo "$1" >"$D/delay$k"; done; }
# program CLASS ARGUMENT...: starts that class, from beside the script or from here. Its output goes to $D/CLASS.out.
program() { local source=$HERE/$1.java; [ -f "$source" ] || source=$FAULTS/$1.java
  "$JAVA_HOME/bin/javac" -nowarn -proc:none -d "$D/classes" -cp "$JAR" "$FAULTS/ClientLoad.java" "$source" || finish 2 "$1 did not compile"
  "$JAVA_HOME/bin/java" -Xms1g -Xmx2g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "$JAR:$D/classes" "$@" >"$D/$1.out" 2>&1 & PID[$1]=$!; }
# says SECONDS CLASS WORD: waits for a line of its output that starts with the word
says() { within "$1" grep -qE "^($3|Exception in thread \"main\")" "$D/$2.out" && grep -q "^$3" "$D/$2.out" ||
  { tail -20 "$D/$2.out"; finish 2 "$2 never said '$3'"; }; }
# results SECONDS CLASS: waits for its line "result name=number ...", shows its output, and sets those variables
results() { local pair; says "$1" "$2" result; cat "$D/$2.out"
  for pair in $(sed -n 's/^result //p' "$D/$2.out"); do declare -g "$pair"; done; }
