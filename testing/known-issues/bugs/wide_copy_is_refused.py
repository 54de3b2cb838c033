"""A COPY may be of any size that the disk holds, so 150 rows of 2 MB must be saved."""

import io

import pytest
from rig import expect

ROWS = 150


@pytest.mark.race
def test(cluster):
    cluster.found(heap="384m")
    cluster.must("CREATE TABLE documents (id INT PRIMARY KEY, body TEXT)")
    rows = b"".join(b"%d\t%s\n" % (key, b"%08d" % key * 250_000) for key in range(ROWS))
    answer = cluster.session().copy("COPY documents FROM STDIN", io.BytesIO(rows), seconds=300)
    expect(answer.error != "53200", f"it gives {answer}")
    assert not answer.error
