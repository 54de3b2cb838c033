# The Python client

## The problem

A program that applied each change of a view once, through its own death and a node's, took 55 lines on plain psycopg. It still hung for good on a frozen node, whose kernel answers keep-alives.

## Choices

| question | chosen | what lost, and why |
|---|---|---|
| how to tell a frozen node from a long statement | After a second of silence, a watchdog opens another connection, and shuts the socket only if that times out | A fixed timeout would end a read of ten minutes. `/readyz` does not pass a pooler. A cancel request waits for the frozen node too |
| what names a row in the copy | The cells as they were sent, in binary | Python's values: `1` and `true` in `jsonb` are equal there, NaN is not equal to itself, and lists cannot be keys. Text changes with the session's time zone |
| what a later program needs | The rows, and a position with a digest of the relation, columns and key | A bare version: after `ADD COLUMN` or a widened key, resumed changes do not fit the saved rows |
| how rows are read | psycopg's `stream` | `FETCH` reads in bulk, and `read` shows that this is three times as fast. But a driver drops the rows of a fetch that fails, which may be the last versions before a replace |
| a write's version | `RETURNING _version`, if wanted | `SHOW last_version` in the same request made a write of 11 ms take 38. In a request of its own, a pooler may answer from another connection |

## Times

`bench/clients/python_client.py`, once, against three nodes on a machine that other work kept busy. The plain side has no idempotency keys, and its copy knows the key and has no causes.

```text
median, in ms                       client   psycopg
create, and load 10 rows             55.57     36.08
copy 10 rows                         43.27     15.23
read 10 rows                         19.73     21.99
look up one                          20.15     20.04
write one                             4.73      2.45
create, and load 500000 rows       2611.64   2014.53
copy 500000 rows                   4734.45   2223.22
read 500000 rows                    714.94    689.07
look up one                          20.53     20.28
write one                            11.50      7.01
```

Reads cost the same. A key costs a write one more sync. A large snapshot takes twice as long, for the cells' copies and the list of changes, and a small one has four reads of the view's key to wait for.
