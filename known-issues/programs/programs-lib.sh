# shellcheck shell=bash
# Sourced after lib.sh.
TRIGGER=1; [[ -z ${CONTROL_RUN:-} ]] || TRIGGER=
export TRIGGER
# site K...: a healthy cluster of those nodes, which LHSTORE_CLUSTER then names. INIT has more options for `init`.
site() {
  local k; export LHSTORE_CLUSTER=$(at "$@")
  for k; do start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER"; done
  $L init --timeout 90s --replicas $(($# < 3 ? 1 : 3)) ${INIT:-} >"$D/init.out" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.out")"
  within 90 $L status --check || finish 2 "the cluster is not healthy"
}
# judge COMMAND...: runs a program whose last line begins with "right: " or "wrong: ", and sets SAW to that line.
judge() {
  timeout 240 "$@" >"$D/out" 2>"$D/err"
  SAW=$(tail -1 "$D/out")
  [[ $SAW == right:* || $SAW == wrong:* ]] || finish 2 "not reached: $SAW $(tail -3 "$D/err" | tr '\n' ' ')"
  [[ $SAW == right:* ]]
}
in_java() { judge "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -Xmx1g -cp "$JAR" "$HERE/$1.java" "${@:2}"; }
in_python() { judge "$PY" -B "$HERE/$1.py" "${@:2}"; }
