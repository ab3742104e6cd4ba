#!/usr/bin/env bash
# Five replicas lose power. One machine stays dead, and one comes back with an empty disk: a minority. The other three are sound.
# The operator does all that `status` and `recover` say. Right: the cluster then serves again.
# CONTROL_RUN=1: both machines stay dead, which is more loss, and the advice works.
. "$(dirname "$0")/../lib/lib.sh"; . "$FAULTS/recover-lib.sh"; . "$HERE/advice-lib.sh"
up 5 --replicas 5 --buckets 2
must $L put row value; must $L verify
lose 1 2 3 4 5; rm -rf "$D/n1" "$D/n2"
if [[ ${CONTROL_RUN:-} ]]; then boot 3 4 5; else boot 2 3 4 5; fi
answering() { [[ $($L status --json 2>/dev/null | grep -cE '"up" *: *true') == "$1" ]]; }
within 60 answering $([[ ${CONTROL_RUN:-} ]] && echo 3 || echo 4) || finish 2 "the nodes did not come back"
sleep 5
follow_advice 1,2 row value
