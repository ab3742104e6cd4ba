#!/usr/bin/env bash
# 20 Java workers, each with a Store, commit legal transactions of 7,500 keys with columns of 8,000 bytes. No fault, no observer.
# Nodes of 512 MiB exit with OutOfMemoryError. CONTROL_RUN=1: as many keys and bytes, but in the values instead of the columns.
export FAULT='' JAVA="${WORKERS:-20} ${KEYS:-7500} 8 8000 ${KEYS:-7500}"
[ -z "${CONTROL_RUN:-}" ] || JAVA="${WORKERS:-20} ${KEYS:-7500} 8000 8 ${KEYS:-7500}"
exec "$(dirname "$0")/peak-lib.sh"
