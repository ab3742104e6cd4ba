#!/usr/bin/env bash
# A combiner's listener takes 25 ms for each change. A fold of 5,000 keys passes the fixed deadline of two minutes, and is tried
# again at the same size for ever. The control spreads the same additions over five seconds. It takes about five minutes.
source "$(dirname "$(readlink -f "$0")")/both-lib.sh"
site 1; python_client; both combiner
