"""The repeat of a saved write must not be told that nothing is saved, also once its user has lost the privilege."""

from rig import expect

WRITE = "SET write_id = 'till:1'; INSERT INTO t VALUES (1)"


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (n INT)", "CREATE USER ann", "GRANT INSERT ON t TO ann")
    cluster.session(user="ann").must(WRITE)
    cluster.must("REVOKE INSERT ON t FROM ann")
    repeat = cluster.session(user="ann").ask(WRITE)
    expect(repeat.error != "42501", f"the repeat gives {repeat}")
    assert not repeat.error or repeat.error == "40003"
