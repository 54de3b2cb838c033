"""After a widening and a restore, a write of the release must get its first answer or 40003, and not 22023 (G3, G4)."""

import asyncio
import signal

import asyncpg
from rig import expect
from rig.cluster import Cluster
from rig.releases import released_launcher


async def send(cluster):
    link = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="admin", database="dunlin")
    try:
        await link.execute("SET write_id = 'till:1'")
        return await link.execute("INSERT INTO pay SELECT 1 FROM fees WHERE cents = $1", 200)
    except asyncpg.PostgresError as error:
        return f"{error.sqlstate} {error}"
    finally:
        await link.close()


def run(cluster, restores):
    launcher, cluster.launcher = cluster.launcher, released_launcher("5074c773")
    cluster.found()
    cluster.must("CREATE TABLE pay (cents INT)", "CREATE TABLE fees (cents INT)", "INSERT INTO fees VALUES (200)")
    assert asyncio.run(send(cluster)) == "INSERT 0 1"
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = launcher
    cluster.start(0, 1, 2)
    cluster.await_whole()
    cluster.must("ALTER TABLE fees ALTER cents TYPE BIGINT")
    target = cluster
    if restores:
        backup, folder = cluster.folder / "backup", cluster.folder / "new"
        assert cluster.command("backup", "--connect", cluster.address(0), "--to", backup).returncode == 0
        cluster.kill(0, 1, 2)
        folder.mkdir()
        target = cluster.enter_context(Cluster(launcher, folder, cluster.port + 10))
        target.found()
        assert target.command("restore", "--connect", target.address(0), "--from", backup).returncode == 0
    again = asyncio.run(send(target))
    expect(again.startswith(("INSERT 0 1", "40003")), f"the repeat got {again}")


def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
