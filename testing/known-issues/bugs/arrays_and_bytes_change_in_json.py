"""Arrays must leave as JSON arrays, as `to_json` gives them, and a JSON array must not be saved as other values."""

import json

import pytest
from rig import expect


def value(cluster, sql, *params):
    status, text = cluster.http("/v1/sql", json.dumps({"sql": sql, "params": params}), kind="application/json")
    return json.loads(text)["results"][0]["rows"] if status == 200 else []


def array_out(cluster):
    return value(cluster, "SELECT ARRAY[1, 2]"), [[[[1, 2]]]]


def bytes_in(cluster, given=(1, 2)):
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, b BYTEA)")
    cluster.http("/v1/tables/t/rows", json.dumps({"id": 1, "b": given}))
    return value(cluster, "SELECT b FROM t"), [[["\\x0102"]], []]


def documents_in(cluster):
    return value(cluster, "SELECT jsonb_typeof(($1::jsonb[])[1])", ["1"]), [[["string"]], []]


@pytest.mark.parametrize("case", [array_out, bytes_in, documents_in])
@pytest.mark.quick
def test(cluster, case):
    cluster.found()
    found, right_ones = case(cluster)
    expect(found in right_ones, f"{found}, for one of {right_ones}")


def test_control(cluster):
    cluster.found()
    assert bytes_in(cluster, "\\x0102")[0] == [["\\x0102"]]
    assert value(cluster, "SELECT '[1, 2]'::jsonb, jsonb_typeof($1::jsonb)", "1") == [[[1, 2], "string"]]
