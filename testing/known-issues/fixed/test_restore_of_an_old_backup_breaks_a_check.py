"""A CHECK of 5074c773 must go on taking rows after a restore of that release's backup, as it does after an upgrade (BK2)."""

import shutil

from rig import expect
from rig.releases import released_launcher

TABLE = r"""CREATE TABLE files (id INT PRIMARY KEY, size INT,
            name TEXT CHECK (substring(name FROM '^(\S+\.(?:tar\.gz)?)\w*') <> ''))"""


def run(cluster, restores):
    newest, cluster.launcher = cluster.launcher, released_launcher("5074c773")
    backup = cluster.folder / "backup"
    cluster.found()
    cluster.must(TABLE, "INSERT INTO files VALUES (1, 1, 'a.txt')")
    assert cluster.command("backup", "--connect", cluster.address(0), "--to", backup).returncode == 0
    cluster.kill(0, 1, 2)
    cluster.launcher = newest
    if restores:
        for node in range(3):
            shutil.rmtree(cluster.data(node))
        cluster.is_ordered = False
    cluster.found()
    if restores:
        assert cluster.command("restore", "--connect", cluster.address(0), "--from", backup).returncode == 0
    answers = [
        cluster.insist(text) for text in ("INSERT INTO files VALUES (2, 1, 'b.txt')", "UPDATE files SET size = 2")
    ]
    expect(not any(answer.error for answer in answers), f"an insert and an update of another column gave {answers}")


def test(cluster):
    run(cluster, restores=True)


def test_control(cluster):
    """The folders are upgraded in place."""
    run(cluster, restores=False)
