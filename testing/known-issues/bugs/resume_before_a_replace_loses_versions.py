"""A subscriber that resumes from before a replace with other columns gets every earlier version, and then 42804 (Q3, S2)."""

from rig import expect, spawn, until


class Follower(list):
    def __init__(self, cluster, start):
        self.version = 0
        self.ended = spawn(
            cluster.session().link.cursor().copy_expert, f"COPY (SUBSCRIBE alerts {start}) TO STDOUT", self
        )

    def write(self, row):
        version, _, op, *rest = row.decode().split()
        if op == "progress":
            self.version = int(version)
        else:
            self.append((op, *rest))


def run(cluster, columns):
    cluster.found()
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, amount INT)",
        "CREATE MATERIALIZED VIEW alerts AS SELECT id FROM pay WHERE amount > 100",
    )
    live = Follower(cluster, "WITHOUT SNAPSHOT")
    start = until(lambda: live.version, 20)
    cluster.must("INSERT INTO pay VALUES (1, 500)", "INSERT INTO pay VALUES (2, 500)", "DELETE FROM pay WHERE id = 1")
    assert until(lambda: len(live) == 3, 20)
    cluster.must(f"CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT {columns} FROM pay WHERE amount > 200")
    late = Follower(cluster, f"AFTER {start}")
    until(lambda: late.ended.done() or len(late) == 3, 20)
    assert late == live or "have not been sent" in str(late.ended.exception())
    expect(
        late == live,
        f"a live subscriber got {live}, and a resumed one {late}, {late.ended.done() and late.ended.exception()}",
    )


def test(cluster):
    run(cluster, "id, amount")


def test_control(cluster):
    run(cluster, "id")
