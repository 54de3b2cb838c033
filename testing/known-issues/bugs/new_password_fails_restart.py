"""After `rotate --password`, `cluster start` must restart one node at a time, as that command advises."""

import os
import signal
import subprocess

from rig import expect, until


def test(cluster):
    folder, credentials = cluster.folder / "cluster", cluster.folder / "credentials"
    cluster.command("init", "--credentials", credentials, check=True)
    cluster.callback(cluster.command, "cluster", "stop", "--dir", folder)
    start = ["cluster", "start", "--dir", folder, "--port", str(cluster.port), "--credentials", credentials]
    cluster.command(*start, "--nodes", "3", "--memory-per-node", "256m", "--cores-per-node", "1", check=True)
    cluster.command("rotate", "--credentials", credentials, "--password", check=True)
    process = int((folder / "node-0.pid").read_text().split()[0])
    os.kill(process, signal.SIGTERM)
    command_line = ["ps", "-ww", "-o", "args=", "-p", str(process)]
    assert until(lambda: b"--dir" not in subprocess.run(command_line, capture_output=True).stdout, 90)
    again = cluster.command(*start)
    expect("cannot log in" not in again.stdout, again.stdout.strip())
    assert again.returncode == 0
