"""Small disks for nodes, and copies of their folders."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

PRIVATE_MOUNTS = ["unshare", "--user", "--map-root-user", "--mount"]


class SmallDisk:
    """A file system in memory that only one node has, from its next start on."""

    def __init__(self, cluster, node, megabytes):
        if subprocess.run([*PRIVATE_MOUNTS, "true"]).returncode:
            pytest.skip("this machine gives no user a namespace for mounts")
        cluster.data(node).mkdir()
        script = 'mount -t tmpfs -o "size=$1m,mode=700" tmpfs "$2" && echo mounted && exec cat'
        command = [*PRIVATE_MOUNTS, "sh", "-c", script, "sh", str(megabytes), cluster.data(node)]
        holder = cluster.launch(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout.readline()
        self.folder = Path(f"/proc/{holder.pid}/root{cluster.data(node)}")
        cluster.wrappers[node] = ["nsenter", f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials"]

    def free_megabytes(self):
        return shutil.disk_usage(self.folder).free >> 20

    def take_all_but(self, megabytes):
        """Does what another program on that disk might."""
        with open(self.folder / "other-program", "ab", buffering=0) as file:
            while (left := shutil.disk_usage(self.folder).free - (megabytes << 20)) > 0:
                os.write(file.fileno(), bytes(min(left, 1 << 20)))


def back_up(cluster, *nodes):
    for node in nodes:
        shutil.copytree(cluster.data(node), cluster.folder / f"copy-{node}")


def put_back(cluster, *nodes):
    for node in nodes:
        shutil.rmtree(cluster.data(node))
        (cluster.folder / f"copy-{node}").rename(cluster.data(node))
