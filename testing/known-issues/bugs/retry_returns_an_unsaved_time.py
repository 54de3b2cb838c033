"""A try takes its key and saves nothing. The retry saves the write, so `now()` must be the same in its row and in its RETURNING."""

from rig import expect


def run(cluster, tries_before):
    cluster.found()
    cluster.must("CREATE TABLE holds (id INT PRIMARY KEY, n INT NOT NULL, taken TIMESTAMPTZ)")
    write = "SET write_id = 'till:1'; INSERT INTO holds VALUES (1, NULL, now()) RETURNING taken = now()"
    if tries_before:
        assert cluster.ask(write).error == "23502"
    cluster.must("ALTER TABLE holds ALTER n DROP NOT NULL")
    saved = cluster.ask(write)
    assert not saved.error, saved
    expect(saved.rows == [(True,)], f"the retry got {saved}")


def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
