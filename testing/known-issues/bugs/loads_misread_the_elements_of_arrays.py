"""What a load does for a value, it does for the element of an array.

JSON over HTTP refuses a number that would be rounded and a time that would lose its offset (reference/http.md).
Under DECIMAL ',', COPY reads 1.234 as a thousand and more (guides/clients.md).
"""

import json

import pytest
from rig import expect
from scenes.copy_in import copy


def run(cluster, brackets, written):
    cluster.found()
    cluster.must(f"CREATE TABLE plans (amount NUMERIC(8, 2){brackets}, due TIMESTAMP{brackets})")
    for row in {"amount": written("1.005")}, {"due": written("2027-01-01T10:00:00+05:00")}:
        assert cluster.http("/v1/tables/plans/rows", json.dumps(row))[0] in (200, 422)
    copy(cluster, "plans (amount)", written("1.234") + "\n", "DECIMAL ','")
    stored = {text for (text,) in cluster.must("SELECT coalesce(amount::text, due::text) FROM plans")}
    expect(stored <= {written("1234.00")}, f"these values were changed in silence: {sorted(stored)}")


@pytest.mark.quick
def test(cluster):
    run(cluster, "[]", lambda text: "{" + text + "}")


def test_control(cluster):
    run(cluster, "", lambda text: text)
