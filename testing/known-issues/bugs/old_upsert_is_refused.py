"""The repeat of an upsert that 89464723 has saved must get its first answer."""

from rig import expect
from rig.releases import released_launcher

UPSERT = """SET write_id = 'till:1';
            INSERT INTO stats VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET n = stats.n + 1 RETURNING total / n"""


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("89464723")
    cluster.found()
    cluster.must("CREATE TABLE stats (id INT PRIMARY KEY, total INT, n INT)", "INSERT INTO stats VALUES (1, 100, 4)")
    first = cluster.must(UPSERT)
    cluster.kill(0, 1, 2)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    repeat = cluster.insist(UPSERT)
    expect(repeat.error != "22012", f"the repeat gives {repeat}")
    assert repeat.rows == first
