"""After a change of type and a restore, a repeat must return its first values (G3)."""

from rig import expect
from scenes.retyped import FIRST_ROWS, last_repeat


def run(cluster, restores):
    again = last_repeat(cluster, restores)
    expect(again.rows == FIRST_ROWS, f"the repeat got {again}")


def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
