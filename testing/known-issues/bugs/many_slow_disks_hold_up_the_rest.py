"""The disks of two nodes among seven turn slow. The other five could take the writes without them."""

import time

from rig import expect, until

SYNC_SECONDS = 1.5


def is_quick(cluster):
    start = time.monotonic()
    return not cluster.ask("UPDATE t SET n = n + 1").error and time.monotonic() - start < SYNC_SECONDS


def run(cluster, slow):
    delay = cluster.folder / "delay"
    for node in slow:
        cluster.wrappers[node] = ["env", f"JAVA_TOOL_OPTIONS=-Ddunlin.syncDelayFile={delay}"]
    cluster.found(7)
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t SELECT i, 0 FROM generate_series(1, 99) i"
    )
    assert until(lambda: is_quick(cluster), 60)
    delay.write_text(str(int(SYNC_SECONDS * 1000)))
    cluster.ask("UPDATE t SET n = 0")
    expect(until(lambda: all(is_quick(cluster) for _ in range(5)), 90), "each write still waits for the slow disks")


def test(cluster):
    run(cluster, [5, 6])


def test_control(cluster):
    run(cluster, [6])
