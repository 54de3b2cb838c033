"""A named write of 5074c773 returns a function's value. The function is as it was, so after a restore the repeat must get its first answer (G3, BK2)."""

from rig import expect
from scenes.old import old_launcher
from scenes.restores import back_up, new_cluster, restore


def run(cluster, *earlier):
    launcher, cluster.launcher = cluster.launcher, old_launcher()
    cluster.found()
    cluster.must(
        *earlier,
        "CREATE TABLE pay (id INT PRIMARY KEY, cents INT)",
        "CREATE FUNCTION fee(cents INT) RETURNS INT RETURN cents / 100",
    )
    write = "SET write_id = 'till:1'; INSERT INTO pay VALUES (1, 500) RETURNING fee(cents)"
    assert cluster.ask(write).rows == [(5,)]
    place = back_up(cluster)
    cluster.kill(0, 1, 2)
    cluster.launcher = launcher
    second = new_cluster(cluster)
    restore(second, place)
    again = second.ask(write)
    expect(again.rows == [(5,)], f"the repeat got {again}")


def test(cluster):
    run(cluster, "CREATE TABLE scratch (id INT)", "DROP TABLE scratch")


def test_control(cluster):
    run(cluster, "CREATE TABLE scratch (id INT)")
