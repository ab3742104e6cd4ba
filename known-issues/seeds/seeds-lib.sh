# shellcheck shell=bash
# Sourced after lib.sh and recover-lib.sh.
# helper COMMAND ADDRESSES ARGUMENT...: see Helper.java. In the background, `EXEC=exec helper ... &` makes $! the process itself.
"$JAVA_HOME/bin/javac" -proc:none -d "$D/helper" -cp "$JAR" "$HERE/Helper.java" || finish 2 "Helper.java did not compile"
helper() {
  ${EXEC:-} "$JAVA_HOME/bin/java" -Xmx600m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -cp "$JAR:$D/helper" Helper "$@"
}
is_control() { [[ ${CONTROL_RUN:-0} == 1 ]]; }

# Two clusters: east, the source, has the node 11, and west, its standby, the nodes from 1 on.
east() { $L "$@" --cluster "$EAST"; }
# sites WEST_NODES [WEST'S INIT OPTION...]
sites() {
  EAST=$(at 11); MEMORY=${EAST_MEMORY:-512MiB} start east "$EAST" "$EAST"
  up "$@"; must east init --timeout 90s --replicas 1
}
follow() {
  must $L standby start --of "$EAST" --timeout 90s
  within 120 following || finish 2 "the standby does not follow: $($L standby status)"
}
following() { $L standby status | grep -q ^following; }
