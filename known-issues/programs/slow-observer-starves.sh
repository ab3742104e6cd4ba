#!/usr/bin/env bash
# An observer with a deadline of 10 minutes takes 31 s, and writes a key that another writes every 5 s. It never gets a turn,
# since its reruns end at the store's timeout and not at its deadline. The control takes 25 s.
source "$(dirname "$(readlink -f "$0")")/both-lib.sh"
site 1; python_client; both observer
