# shellcheck shell=bash
# Sourced after lib.sh by the scripts here.
# cluster COUNT [INIT OPTION...]: nodes n1, n2 ... on PORT+1, PORT+2 ..., whose ids are those numbers. SETS has node options.
cluster() { local k
  export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at $(seq "$1"))
  for k in $(seq "$1"); do node "$k"; done
  $L init --timeout 90s "${@:2}" >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"; }
node() { start "n$1" "$(at "$1")" "$LHSTORE_CLUSTER" ${SETS:-}; }
# program CLASS ARGUMENT...: runs that class, from beside the script, and waits for it
program() { "$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx1g --enable-native-access=ALL-UNNAMED \
  --sun-misc-unsafe-memory-access=allow -cp "$JAR" "$HERE/$1.java" "${@:2}"; }
# verdict CLASS ARGUMENT...: ends with the program's last line, which is "0 ...", "1 ..." or "2 ..."
verdict() { local last
  program "$@" 2>&1 | tee "$D/program.out" | sed '$d'
  last=$(tail -1 "$D/program.out")
  [[ $last == [012]\ * ]] || finish 2 "$1 failed: $last"
  finish "${last:0:1}" "${last:2}"; }
