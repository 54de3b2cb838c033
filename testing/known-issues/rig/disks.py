"""Small disks for nodes, and copies of their folders."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

PRIVATE_MOUNTS = ["unshare", "--user", "--map-root-user", "--mount"]


class SmallDisk:
    """A file system in memory that only one node has, from its next start until it ends."""

    def __init__(self, cluster, node, megabytes):
        if subprocess.run([*PRIVATE_MOUNTS, "true"]).returncode:
            pytest.skip("this machine gives no user a namespace for mounts")
        self.cluster, self.node = cluster, node
        cluster.data(node).mkdir()
        script = 'mount -t tmpfs -o "size=$1m,mode=700" tmpfs "$2" && shift 2 && exec "$@"'
        cluster.wrappers[node] = [*PRIVATE_MOUNTS, "sh", "-c", script, "sh", str(megabytes), cluster.data(node)]

    def take_all_but(self, megabytes):
        """Does what another program on that disk might."""
        folder = Path(f"/proc/{self.cluster.processes[self.node].pid}/root{self.cluster.data(self.node)}")
        with open(folder / "other-program", "wb", buffering=0) as file:
            while (left := shutil.disk_usage(folder).free - (megabytes << 20)) > 0:
                os.write(file.fileno(), bytes(min(left, 1 << 20)))


def back_up(cluster, *nodes):
    for node in nodes:
        shutil.copytree(cluster.data(node), cluster.folder / f"copy-{node}")


def put_back(cluster, *nodes):
    for node in nodes:
        shutil.rmtree(cluster.data(node))
        (cluster.folder / f"copy-{node}").rename(cluster.data(node))
