#!/usr/bin/env bash
# On Java 17, `transactAsync` calls wait for one of 256 threads with no deadline. While the cluster is down, 2,560 calls with a
# timeout of 2 s take 20 s. The control runs them on Java 25.
source "$(dirname "$0")/../lib/lib.sh"; source "$HERE/../programs/programs-lib.sh"
export LHSTORE_CLUSTER=$(at 1)
[[ -z $TRIGGER ]] || JAVA_HOME=${JAVA_17:-/usr/lib/jvm/java-17-openjdk-amd64}
in_java Small async; finish $? "$SAW"
