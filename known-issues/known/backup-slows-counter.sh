#!/usr/bin/env bash
# a Counter is added to and folded. After one default backup its reads must not grow with the additions that have been
# folded and are older than the retention time. The control run gives `--chain-for 0`.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/known-lib.sh"
MEMORY=1GiB; up 1 --replicas 1 --retention 2s
trigger && chain=() || chain=(--chain-for 0)
must $L backup "$D/backup" "${chain[@]}"
must known counter; read -r new half whole sum < <(last "$D/must.out")
saw="a read takes $new us at first, $half after 100,000 additions and $whole after $sum"
((whole > 20000 && whole > 10 * new)) && finish 1 "WRONG: $saw"
finish 0 "RIGHT: $saw"
