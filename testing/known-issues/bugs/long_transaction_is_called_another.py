"""After a widening, the very same long transaction must get its first answer or 40003, and not 22023 (G3, G4, T7)."""

import asyncio

import asyncpg
from rig import expect


async def send(cluster):
    link = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="admin", database="dunlin")
    try:
        async with link.transaction():
            await link.execute("SET write_id = 'till:1'")
            for cents in range(32):
                await link.execute(f"INSERT INTO pay VALUES ({cents}) RETURNING cents")
            return await link.execute("INSERT INTO pay SELECT 1 FROM fees WHERE cents = $1", 200)
    except asyncpg.PostgresError as error:
        return f"{error.sqlstate} {error}"
    finally:
        await link.close()


def run(cluster, change):
    cluster.found()
    cluster.must("CREATE TABLE pay (cents INT)", "CREATE TABLE fees (cents INT)", "INSERT INTO fees VALUES (200)")
    assert asyncio.run(send(cluster)) == "INSERT 0 1"
    cluster.must(change)
    again = asyncio.run(send(cluster))
    expect(again.startswith(("INSERT 0 1", "40003")), f"the repeat got {again}")


def test(cluster):
    run(cluster, "ALTER TABLE fees ALTER cents TYPE BIGINT")


def test_control(cluster):
    run(cluster, "ALTER TABLE fees ADD note TEXT")
