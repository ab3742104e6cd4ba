#!/usr/bin/env bash
# Three Python workers get values of 8 MB: first 4 at a time each, and then 300 at a time each, for 25 s.
# Three nodes of 1 GiB, no fault, and default settings.
# Right: overload makes work wait or refuses some, and the cluster goes on answering at most of its rate.
# Wrong: under the burst it answers less than two fifths as many a second, and the other gets time out.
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
readers "$([ -n "${CONTROL_RUN:-}" ] && echo 4 || echo 300)" 25
((came * 5 < calm * 2 && failed)) && finish 1 "in 25 s, $calm values came to 12 readers, and $came to 900 readers, of whose gets $failed failed"
finish 0 "in 25 s, $calm values came at first and $came afterwards; $failed gets failed"
