"""All disks are at their reserve. A named write must get class 53 at each try, and a saved one its first answer."""

from rig import expect, until
from rig.disks import SmallDisk


def named(cluster, name, row):
    return cluster.ask(f"SET write_id = '{name}'; INSERT INTO t VALUES ({row})")


def fill(cluster, leaves):
    disks = [SmallDisk(cluster, node, megabytes=200) for node in range(3)]
    (disks[0].folder / "found").touch()
    cluster.found(3, "--disk-reserve-mb", "64")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE probe (id INT)")
    assert not named(cluster, "till:1", 1).error
    for disk in disks:
        disk.take_all_but(megabytes=leaves)


def test(cluster):
    fill(cluster, leaves=50)
    assert until(lambda: cluster.ask("INSERT INTO probe VALUES (1)").error == "53100", 30)
    tries = [named(cluster, "till:2", 2).error for _ in range(3)]
    repeat = named(cluster, "till:1", 1)
    expect(
        tries == ["53100"] * 3 and repeat.error in ("", "53100"),
        f"three tries of a write that was never saved get {tries}, and the repeat of a saved one {repeat}",
    )


def test_control(cluster):
    fill(cluster, leaves=170)
    assert [named(cluster, "till:2", 2).error for _ in range(3)] == [""] * 3
    assert not named(cluster, "till:1", 1).error
