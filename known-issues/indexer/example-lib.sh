# shellcheck shell=bash
# Sourced after lib.sh by the scripts that run examples/ as it is.
source "$FAULTS/client-lib.sh"
[ -f examples/target/indexer.jar ] || mvn -q -Dquick -DskipTests -pl examples -am package || finish 2 "the example did not build"
INDEXER=("$JAVA_HOME/bin/java" -Xmx1g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -jar examples/target/indexer.jar)
