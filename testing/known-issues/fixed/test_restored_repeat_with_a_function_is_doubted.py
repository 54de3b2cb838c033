"""A named write of 5074c773 returns a function's value. Nothing is changed, so after a restore its repeat must get its first answer (G3, BK2)."""

from rig import expect
from scenes.old import old_launcher
from scenes.restores import back_up, new_cluster, restore


def run(cluster, returned):
    launcher, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found()
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, cents INT)",
        "CREATE FUNCTION fee(cents INT) RETURNS INT RETURN cents / 100",
    )
    write = f"SET write_id = 'till:1'; INSERT INTO pay VALUES (1, 500) RETURNING {returned}"
    assert cluster.ask(write).rows == [(5,)]
    place = back_up(cluster)
    cluster.kill(0, 1, 2)
    cluster.launcher = launcher
    second = new_cluster(cluster)
    restore(second, place)
    again = second.ask(write)
    expect(again.rows == [(5,)], f"the repeat got {again}")


def test(cluster):
    run(cluster, "fee(cents)")


def test_control(cluster):
    run(cluster, "cents / 100")


def test_a_replaced_function_gives_no_other_answer(cluster):
    launcher, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found()
    define = "CREATE OR REPLACE FUNCTION fee(cents INT) RETURNS INT RETURN cents / "
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)", define + "100")
    write = "SET write_id = 'till:1'; INSERT INTO pay VALUES (1, 500) RETURNING fee(cents)"
    assert cluster.ask(write).rows == [(5,)]
    cluster.must(define + "10")
    place = back_up(cluster)
    cluster.kill(0, 1, 2)
    cluster.launcher = launcher
    second = new_cluster(cluster)
    restore(second, place)
    again = second.ask(write)
    expect(again.error == "40003", f"the repeat got {again}")
