#!/usr/bin/env bash
# Compares random views with PostgreSQL: node/random-cases.sh FIRST_SEED [CASES] [HISTORIES_AT_ONCE]
# With only a seed, it plays that seed's history. JAVA_HOME must name a JDK 25.
set -euo pipefail
cd "$(dirname -- "${BASH_SOURCE[0]}")/.."
mvn -q -B -pl node -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath >&2
# Every write is synced on three nodes, so a folder in memory is much faster.
scratch=$(mktemp -d -p /dev/shm 2>/dev/null || mktemp -d)
trap 'rm -rf "$scratch"' EXIT
chmod go+x "$scratch"
"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -Xmx6g -Djava.io.tmpdir="$scratch" \
  -cp "node/target/test-classes:node/target/classes:$(<node/target/classpath)" \
  dev.dunlin.node.postgres.RandomCases "$scratch" "$1" "${2:-1}" "${3:-$((${2:-1} > 1 ? 24 : 1))}"
