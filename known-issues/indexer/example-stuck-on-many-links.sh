#!/usr/bin/env bash
# The example indexer gets a site map of 2.6 MB with 101,000 links, and one small page. Right: `index` ends and `check` finds no difference (Y2).
# CONTROL_RUN=1 has 30,000 links. It needs jsoup and jspecify in Maven's local repository.
PORT=${PORT:-7400}; . known-issues/lib/lib.sh; . "$FAULTS/client-lib.sh"
CP=$JAR:$D/classes:$(find ~/.m2 -name 'jsoup-*.jar' | sort -V | tail -1):$(find ~/.m2 -name 'jspecify-*.jar' | tail -1)
"$JAVA_HOME/bin/javac" -proc:none -d "$D/classes" -cp "$CP" examples/src/main/java/io/lhstore/examples/*.java || finish 2 "no compile"
MEMORY=1GiB cluster 1 --replicas 1
mkdir "$D/site"; echo '<a href=map.html>map</a>' >"$D/site/index.html"
seq "$([ -n "${CONTROL_RUN:-}" ] && echo 30000 || echo 101000)" | sed 's|.*|<a href=p&>page</a>|' >"$D/site/map.html"
indexer() { timeout 70 "$JAVA_HOME/bin/java" -Xmx1g -cp "$CP" io.lhstore.examples.Main "$1" https://example.org/ "$D/site" 2>"$D/err"; }
indexer index && indexer check && finish 0 right
$L observers | tee "$D/observers"
grep -q LimitExceeded "$D/observers" && finish 1 "WRONG: the page can never be indexed"
finish 2 "not finished, for another reason: $(tail -1 "$D/err")"
