"""A write is not refused as too slow just because the JVM has yet to compile its functions."""

from rig import expect

# A node is cold only briefly. Its JVM is kept so here, for the loops of upper() and lower() alone.
COLD = " ".join(f"-XX:CompileCommand=exclude,dev.dunlin.expr.value.{name}::*" for name in ("Ctype", "Texts"))
NOTE = "upper(lower(" * 10 + "note" + "))" * 10


def run(cluster):
    cluster.found()
    cluster.must("CREATE TABLE items (id INT PRIMARY KEY, note TEXT)")
    cluster.load("items", "i, repeat(md5(i::text), 32)", 12_000, 1_000)
    answer = cluster.insist(f"UPDATE items SET note = {NOTE}")
    assert not answer.error or "take too long" in str(answer), answer
    expect(not answer.error, str(answer))


def test(cluster):
    for node in range(3):
        cluster.wrappers[node] = ("env", f"JDK_JAVA_OPTIONS={COLD}")
    run(cluster)


def test_control(cluster):
    run(cluster)
