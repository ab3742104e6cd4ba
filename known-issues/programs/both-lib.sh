# shellcheck shell=bash
source "$(dirname "$0")/../lib/lib.sh"; source "$HERE/programs-lib.sh"
timeout() { command timeout 400 "${@:2}"; } # Two deadlines of a fold are more than `judge` allows.
# both CASE: runs that case of SlowUser.java and slow_user.py side by side, and ends the script.
both() {
  mkdir "$D/java"; (D=$D/java; in_java SlowUser "$1"; finish $? "Java: $SAW") >"$D/java.saw" & local java=$! code
  in_python slow_user "$1"; code=$?; wait $java; java=$?
  finish $((java == 2 ? 2 : java | code)) "$(<"$D/java.saw"). Python: $SAW"
}
