#!/usr/bin/env bash
# The runs of pack.md: [COPIES=N] pack.sh CHECKOUT FILE BUCKETS STEP... A step is import, pack, restore or digest.
# It prints seconds of the clock, and of the CPU for the command and for three new nodes. Copies have other hosts, and are piped in.
set -u
lhstore=$1/bin/lhstore file=$2 buckets=$3 dir=$2.cluster
export LHSTORE_CLUSTER=127.0.0.1:${PORT:=7400}
down() { [[ ! -d $dir ]] || { "$lhstore" cluster down --dir "$dir" >/dev/null 2>&1 && rm -rf "$dir"; }; }
up() { down && "$lhstore" cluster up --dir "$dir" --port "$PORT" --nodes 3 --loops 1 --memory 3GiB --buckets "$buckets" >/dev/null 2>&1; }
ticks() { for pid in "$dir"/*/pid; do [[ ! -f $pid ]] || cat "/proc/$(<"$pid")/stat"; done | awk '{s += $14 + $15} END {print s + 0}'; }
copies() { for copy in $(seq "$COPIES"); do sed "s|://|://$copy|" "$file"; done; }
load() { if [[ ${COPIES:-} ]]; then copies | timed "$1" - "${@:2}"; else timed "$1" "$file" "${@:2}"; fi; }
timed() {
  local before took TIMEFORMAT='%1R s, command %1U+%1S s'
  before=$(ticks)
  took=$({ time "$lhstore" "$@" 2>"$file.log" || tail -n 1 "$file.log"; } 2>&1)
  echo "$1: $took, nodes $((($(ticks) - before) / 100)) s"
}
for step in "${@:4}"; do
  case $step in
    import) up && load import ;;
    pack) down && rm -rf "$file.backup" && load pack --to "$file.backup" ;;
    restore) up && timed restore "file://$file.backup" ;;
    digest) "$lhstore" export - 2>/dev/null | LC_ALL=C sort -S 1G | sha1sum ;;
  esac
done
down
