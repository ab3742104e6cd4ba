# shellcheck shell=bash
# Sourced after lib.sh: a cluster with TLS. Node K has the name nK and the port PORT + K. Commands use the admin certificate.
C=$D/certs SET=()
must() { "$@" >"$D/must.out" 2>&1 || finish 2 "setup failed at ${*:2:2}: $(tail -1 "$D/must.out")"; }
boot() { local k; for k; do start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER" --tls "$C/node" "${SET[@]}"; done; }
healthy() { within 120 $L status --check || finish 2 "the cluster is not healthy"; }
# up NODES [INIT OPTION...]
up() {
  [[ -d $C ]] || must $L certs --dir "$C"
  ALL=$(seq -s ' ' "$1"); export LHSTORE_CLUSTER LHSTORE_TLS=$C/admin; LHSTORE_CLUSTER=$(at $ALL); boot $ALL
  must $L init --timeout 90s "${@:2}"; healthy
}
# team NAME [--read PREFIX] [--write PREFIX]...: makes $C/client-NAME
team() { must $L certs --dir "$C" --client "$@"; }
# page ADDRESS PATH [FOLDER]
page() { local f=${3:-$C/client}; curl -sk --noproxy '*' --max-time 10 --cert "$f/tls.crt" --key "$f/tls.key" "https://$1$2"; }
# agent [FOLDER]: starts a link agent at $AGENT
AGENT=127.0.0.1:$((PORT + 30))
agent() {
  $L link --listen "$AGENT" --tls "${1:-$C/client}" >>"$D/agent.log" 2>&1 & PID[agent]=$!
  within 60 page "$AGENT" /health "${1:-$C/client}" || finish 2 "the agent did not start"
}
# compile CLASS, then: run CLASS ARGUMENT... In the background, `EXEC=exec run ... &` makes $! the process itself.
compile() { "$JAVA_HOME/bin/javac" -proc:none -d "$D/classes" -cp "$JAR" "$HERE/$1.java" || finish 2 "$1 did not compile"; }
run() {
  ${EXEC:-} "$JAVA_HOME/bin/java" -Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -cp "$JAR:$D/classes" "$@"
}
