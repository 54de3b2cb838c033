"""The program that feeds a COPY through a pipe dies within a line. No part of that line may be saved."""

import subprocess

from rig import expect


def run(cluster, writer):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents BIGINT)")
    pipe = cluster.launch(["sh", "-c", writer], stdout=subprocess.PIPE).stdout
    cluster.command("sql", "--connect", cluster.address(0), "-c", "COPY pay FROM STDIN (FORMAT csv)", stdin=pipe)
    rows = cluster.must("SELECT * FROM pay")
    expect(rows in ([], [(1, 123456789)]), f"the table has {rows}")
    return rows


def test(cluster):
    run(cluster, "printf 1,1234; kill -KILL $$; echo 56789")


def test_control(cluster):
    assert run(cluster, "printf 1,1234; echo 56789")
