#!/usr/bin/env bash
# Builds the simulator, and runs seeds on all cores: testing/sim/seeds.sh FIRST [COUNT] [--faults=KIND,...] [--expiring | --banking | --staging | --streaming | --timed | --windows | --migrating] [--guests] [--trace]
# JAVA_HOME must name a JDK 25.
set -euo pipefail
cd "$(dirname -- "${BASH_SOURCE[0]}")/../.."
mvn -q -B -pl testing/sim -am compile dependency:build-classpath \
  -DincludeScope=runtime -Dmdep.outputFile=target/classpath >&2
exec "$JAVA_HOME/bin/java" -XX:+UseParallelGC \
  -cp "testing/sim/target/classes:$(<testing/sim/target/classpath)" dev.dunlin.sim.Seeds "$@"
