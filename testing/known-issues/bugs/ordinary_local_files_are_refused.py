"""DATE_ORDER and DECIMAL ',' read dates and numbers as spreadsheets save them, by COPY and over HTTP."""

from rig import expect
from scenes.copy_in import copy


def run(cluster, lines, query, posted):
    cluster.found()
    cluster.must("CREATE TABLE entries (day DATE, amount NUMERIC(10, 2))")
    outcomes = [copy(cluster, "entries", line + "\n", options) for line, options in lines]
    outcomes.append(cluster.http(f"/v1/tables/entries/rows?delimiter=%3B{query}", posted, kind="text/csv")[0])
    rows = cluster.must("SELECT day::text, amount::text FROM entries")
    expect(rows == [("2027-01-31", "1234.50")] * len(outcomes), f"the outcomes are {outcomes}, and the rows {rows}")


def test(cluster):
    lines = [
        ("31.01.27;1234,50", "DATE_ORDER dmy, DECIMAL ','"),
        ("1/31/27;1234.50", "DATE_ORDER mdy"),
        ("31/01/2027;1 234,50", "DATE_ORDER dmy, DECIMAL ','"),
        ("31/01/2027;1\u00a0234,50", "DATE_ORDER dmy, DECIMAL ','"),
    ]
    run(cluster, lines, "&date_order=dmy&decimal=,", "day;amount\n31.01.2027;1234,50\n")


def test_control(cluster):
    lines = [("31.01.2027;1.234,50", "DATE_ORDER dmy, DECIMAL ','"), ("1/31/2027;1234.50", "DATE_ORDER mdy")]
    run(cluster, lines, "", "day;amount\n2027-01-31;1234.50\n")
