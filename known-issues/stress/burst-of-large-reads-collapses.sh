#!/usr/bin/env bash
# Three Python workers get values of 8 MB for 25 s, 4 at a time each. Then they get as many at a time as came in 20 s.
# Three nodes of 1 GiB, no fault, and default settings.
# Right: no get fails, since the whole queue can pass in two thirds of a get's 30 s.
# Wrong: gets time out.
# CONTROL_RUN=1 stays at 4 at a time.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
python_client
MEMORY=1GiB cluster 3
"$PY" "$HERE/large_reader.py" fill || finish 2 "the values were not written"
# readers AT_ONCE SECONDS: sets came and failed
readers() { local k
  for k in 1 2 3; do "$PY" "$HERE/large_reader.py" "$@" >"$D/reader$k" & PID[reader$k]=$!; done
  for k in 1 2 3; do wait "${PID[reader$k]}" || finish 2 "a reader ended with an error"; unset "PID[reader$k]"; done
  read -r came failed < <(awk '{c += $1; f += $2} END {print c, f}' "$D"/reader?); }
readers 4 25
calm=$came
((calm >= 100)) || finish 2 "without a burst only $calm values came"
each=$([ -n "${CONTROL_RUN:-}" ] && echo 4 || echo $((calm * 20 / 25 / 3)))
readers "$each" 25
# The machine may have been busier while the rate was taken. The burst has shown what it does now.
if [[ ! ${CONTROL_RUN:-} ]] && ((failed == 0 && came > calm)); then
  each=$((came * 20 / 25 / 3))
  readers "$each" 25
fi
finish $((failed > 0)) "in 25 s, $calm values came to 12 readers, and $came to $((3 * each)) readers, of whose gets $failed failed"
