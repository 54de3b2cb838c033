#!/usr/bin/env python3
"""Upgrades a cluster to the tests' next release under the Tollgate load, which then checks every answer.

Half the nodes go ahead and back, and then all go ahead, one of them by a kill. Last the level is raised.
JAVA_HOME must name a JDK 25.
"""

import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from live_load import DUNLIN, ROOT, Span, cluster, dunlin, live_waits, parser_of, tollgate

UNSETTLED = "SELECT count(*) FROM dunlin.shards WHERE complete < 3 OR NOT active OR successor IS NOT NULL"


def build_next_release(folder: Path) -> list[str]:
    """Gives the start of its commands."""
    goals = ["process-test-classes", "dependency:build-classpath", "-Dmdep.outputFile=target/class-path"]
    subprocess.run(["mvn", "-q", "-B", "-pl", "server/cli", "-am", *goals], cwd=ROOT, check=True)
    target = ROOT / "server/cli/target"
    path = os.pathsep.join([f"{target}/test-classes", f"{target}/classes", (target / "class-path").read_text()])
    java = f"{os.environ['JAVA_HOME']}/bin/java"
    patched = subprocess.check_output([java, "-cp", path, "dev.dunlin.cli.NextRelease", ROOT, folder], text=True)
    return [java, "-cp", patched.strip(), "dev.dunlin.cli.Main"]


def restart(folder: Path, node: int, how: signal.Signals, launcher: list[str], address: str) -> None:
    process = int((folder / f"node-{node}.pid").read_text())
    os.kill(process, how)
    while subprocess.run(["ps", "-o", "stat=", str(process)], capture_output=True, text=True).stdout.strip("Zsl<N \n"):
        time.sleep(0.1)
    subprocess.run([*launcher, "cluster", "start", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    while "0" not in dunlin("sql", "--connect", address, "-c", UNSETTLED).split():
        time.sleep(1)


def layout(addresses: list[str]) -> str:
    spares = 0
    for address in addresses:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=30) as metrics:
            spares += any(line.startswith(b"dunlin_spare_lag_seconds") and b"NaN" not in line for line in metrics)
    wide = dunlin("sql", "--connect", addresses[0], "-c", "COPY (SELECT count(witnesses) FROM dunlin.shards) TO STDOUT")
    return f"{spares} nodes run a spare, and {wide.split()[0]} shards have witnesses"


def main() -> None:
    options = parser_of(__doc__, seconds=600).parse_args()
    addresses = [f"127.0.0.1:{options.port + node}" for node in range(options.nodes)]
    half = range(options.nodes // 2)
    with tempfile.TemporaryDirectory() as name:
        folder, steps = Path(name), dict[str, Span]()
        new = build_next_release(folder)
        moves = [
            *((f"node {node} goes ahead", node, signal.SIGTERM, new) for node in half),
            *((f"node {node} goes back", node, signal.SIGTERM, [DUNLIN]) for node in half),
            *((f"node {node} goes ahead for good", node, signal.SIGTERM, new) for node in range(1, options.nodes)),
            ("node 0 is killed, and goes ahead", 0, signal.SIGKILL, new),
        ]
        trace = folder / "trace.csv"
        with cluster(folder / "nodes", options), tollgate(",".join(addresses), trace, options) as load:
            since = time.time()
            time.sleep(options.quiet)
            steps["before"] = (since, time.time())
            print(f"before: {layout(addresses)}")
            for title, node, how, launcher in moves:
                start = time.time()
                restart(folder / "nodes", node, how, launcher, addresses[node])
                time.sleep(options.quiet)
                steps[title] = (start, time.time())
            start = time.time()
            subprocess.run([*new, "raise-level", "--connect", addresses[0]], check=True)
            time.sleep(options.quiet)
            steps["the level is raised"] = (start, time.time())
            steps["all steps"] = (steps["before"][1], time.time())
            print(f"after: {layout(addresses)}")
            verdict = load.wait()
        for title, span in steps.items():
            print(f"{title}, {span[1] - span[0]:.0f} s: {live_waits(trace, [span])}")
        print(f"the benchmark has ended with {verdict}")


if __name__ == "__main__":
    main()
