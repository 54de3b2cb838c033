"""One bit of a node's identity file is flipped. The cluster must get whole again by itself."""

from rig import expect, until


def test(cluster):
    cluster.found()
    cluster.kill(2)
    file = cluster.data(2) / "identity"
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)
    cluster.start(2)
    assert until(lambda: cluster.stopped() or cluster.is_whole(), 120)
    expect(not cluster.stopped(), f"the node does not start: {cluster.log(2).splitlines()[-1]}")
