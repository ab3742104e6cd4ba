#!/usr/bin/env bash
# A node is started in a locale whose digits are not ASCII, here by -Duser.language=fa, which the JVM takes from LANG=fa_IR.UTF-8
# where that is installed. Right: it starts and serves. The control run has -Duser.language=de.
. "$(dirname "$0")/../lib/lib.sh"
language=fa; [[ ${CONTROL_RUN:-} ]] && language=de
LHSTORE_JAVA_OPTS=-Duser.language=$language start n1 "$(at 1)" "$(at 1)"
export LHSTORE_CLUSTER=$(at 1)
$L init --replicas 1 --timeout 40s >/dev/null 2>&1 && $L put row value && finish 0 "the node serves"
kill -0 "${PID[n1]}" 2>/dev/null && finish 2 "the node runs, but init failed"
finish 1 "the node stopped: $(tail -1 "$D/n1.log" | sed "s|$D/||")"
