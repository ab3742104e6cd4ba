#!/usr/bin/env bash
# An observer's function follows a redirect loop by recursion until its own thread's stack overflows. No other fault.
# Right: only those keys fail. The store's open snapshot and its other threads' commits go on.
# In the control run the function throws the same error by itself, after 300 redirects.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/programs-lib.sh"
site 1
# Where the stack ends is a matter of chance, and code that is not yet compiled is hit most often. So it starts several workers in turn.
for ((worker = 1; worker <= (TRIGGER ? 13 : 4); worker++)); do in_java RedirectLoop || finish 1 "$SAW (worker $worker)"; done
finish 0 "$SAW, in each of $((worker - 1)) workers"
