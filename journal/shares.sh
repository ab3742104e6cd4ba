#!/usr/bin/env bash
# shares.sh BUILD FOLDER PORT NODES_CORES CRAWL_CORES JOB_CORES RATE PHASE...: a crawl beside other work. BUILD is from bin/lab --pack.
set -u
here=$(dirname "$(readlink -f "$0")")
build=$1 dir=$2 port=$3 nodes=$4 crawlers=$5 jobs=$6 rate=$7
shift 7
lh=$build/bin/lhstore
export LHSTORE_CLUSTER=127.0.0.1:$port
crawl() { taskset -c "$crawlers" "$lh" bench crawl --pages 50000 --clients 200 --rate "$rate" --warm-up "$1" --seconds "$2" 2>&1 | grep -a p99 | tail -1; }
job() { taskset -c "$jobs" "$JAVA_HOME/bin/java" -cp "$build/lib/lab/*" "$here/SharesJob.java" "$@" 2>/dev/null; }
again() {
  local end=$((SECONDS + 20)) n=0
  while ((SECONDS < end)); do rm -rf "$dir/backup"; taskset -c "$jobs" timeout $((end - SECONDS + 1)) "$lh" "$@" >/dev/null 2>&1 && n=$((n + 1)); done
  echo "  $1: $n times"
}
taskset -c "$nodes" "$lh" cluster up --dir "$dir/c" --nodes 3 --loops 1 --memory 3GiB --port "$port" >/dev/null
trap '"$lh" cluster down --dir "$dir/c" >/dev/null' EXIT
crawl 25 1 >/dev/null
"$lh" export "$dir/some.jsonl" --part 1/4 2>/dev/null >/dev/null
sed -i 's/"row":"/&copy./' "$dir/some.jsonl"
for phase; do
  echo "$phase"
  case $phase in
    idle-*) job 12 "${phase#idle-}"; continue ;;
    BATCH | NORMAL) job 21 "$phase" & ;;
    export) again export - --part 1/4 & ;;
    import) again import "$dir/some.jsonl" & ;;
    backup) again backup "$dir/backup" & ;;
  esac
  crawl 10 10
  wait
done
