"""A local cluster's node folders are put back elsewhere, with the damaged one of a removed node. It must start."""

import os
import shutil
import signal

from rig import expect, until

INCOMPLETE = "SELECT shard_id FROM dunlin.shards WHERE complete < 3"


def test(cluster):
    def start(folder):
        cluster.callback(cluster.command, "cluster", "stop", "--dir", folder)
        sizes = "--nodes", "4", "--memory-per-node", "256m", "--cores-per-node", "1"
        return cluster.command("cluster", "start", "--dir", folder, "--port", str(cluster.port), *sizes, seconds=300)

    old, new = cluster.folder / "old", cluster.folder / "new"
    assert not start(old).returncode
    assert until(lambda: not cluster.must(INCOMPLETE), 90)
    os.kill(int((old / "node-3.pid").read_text()), signal.SIGKILL)
    removal = "remove-node", cluster.address(3), "--connect", cluster.address(0)
    assert until(lambda: not cluster.command(*removal).returncode, 60, pause=2)
    assert until(lambda: not cluster.must(INCOMPLETE), 90)
    assert not cluster.command("cluster", "stop", "--dir", old).returncode
    for node in range(4):
        shutil.copytree(old / f"node-{node}", new / f"node-{node}")
    for name in "identity", "identity.copy":
        (new / "node-3" / name).write_bytes(bytes(64))
    for node in range(3):
        assert not cluster.command("accept-copy", "--dir", new / f"node-{node}").returncode
    result = start(new)
    expect(not result.returncode, f"the start ends with: {result.stdout[-200:]}")
