#!/usr/bin/env bash
# Compares random views with PostgreSQL: server/node/random-cases.sh FIRST_SEED CASES
# Replays histories, and shrinks those that fail: server/node/random-cases.sh SEED[,SEED...]
# JAVA_HOME must name a JDK 25.
set -euo pipefail
cd "$(dirname -- "${BASH_SOURCE[0]}")/../.."
mvn -q -B -pl server/node -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath >&2
# Every write is synced on three nodes, so a folder in memory is much faster.
scratch=$(mktemp -d -p /dev/shm 2>/dev/null || mktemp -d)
trap 'rm -rf "$scratch"' EXIT
# A signal must wait for Java to stop PostgreSQL, whose files are there too.
trap : INT TERM
chmod go+x "$scratch"
"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -Xmx6g -Djava.io.tmpdir="$scratch" \
  -cp "server/node/target/test-classes:server/node/target/classes:$(<server/node/target/classpath)" \
  dev.dunlin.node.postgres.RandomCases "$scratch" "$@"
