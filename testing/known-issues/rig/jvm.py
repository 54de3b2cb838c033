"""Java programs on the class path that `./dunlin known-issues` prepares, which has Kafka and the Java client."""

import os
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
BUILT = ROOT / "testing/connectors/target"


def java(cluster, *arguments):
    command = [Path(os.environ["JAVA_HOME"], "bin/java"), "-Xmx768m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
    return [*command, f"-Djava.io.tmpdir={cluster.folder}", "-cp", (BUILT / "class-path").read_text(), *arguments]
