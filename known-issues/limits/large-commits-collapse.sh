#!/usr/bin/env bash
# 60 Java workers commit transactions of 4,000 keys (4 MB) for 30 s. No two write the same key, and there is no fault.
# Nearly all fail at their timeout. CONTROL_RUN=1: 6 workers.
n=60; [ -z "${CONTROL_RUN:-}" ] || n=6
out=$(FAULT='' ROUNDS=10 SECS=30 JAVA="$n ${SHAPE:-4000 8 1000 4000}" "$(dirname "$0")/peak-lib.sh"); code=$?
echo "$out"; ((code == 0)) || exit $code
ok=$(awk '$2 == "committed" { n += $1 } END { print n + 0 }' <<<"$out") conflicts=$(awk '$2 ~ /Exception$/ { n += $1 } END { print n + 0 }' <<<"$out")
echo "$ok committed, $conflicts failed"; ((conflicts <= ok))
