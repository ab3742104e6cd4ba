#!/usr/bin/env bash
# A word index has the column "--". A scan that stopped there is resumed with the row and the column as it printed them. No fault.
# Right: it prints the next key. In the control run the column is "-".
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/programs-lib.sh"
site 1
word=-; [[ -z $TRIGGER ]] || word=--
printf 'put words %s 1\nput words a 2\ncommit\n' "$word" | $L txn >/dev/null || finish 2 "the keys were not written"
IFS=$'\t' read -r row column _ < <($L scan --limit 1)
next=$($L scan --after-row="$row" --after-column="$column" 2>&1)
[[ $next == $'words\ta\t2' ]]; finish $? "after the column $column, scan said: $next"
