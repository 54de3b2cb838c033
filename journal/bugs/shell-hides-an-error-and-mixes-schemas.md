# `dunlin sql` hid an error and mixed two tables' columns, and `pg_dump -Fc` failed

**Found by** an independent tester (a model) of the clients.

| how it showed | cause | fix |
|---|---|---|
| After `BEGIN`, a bad view gave only `25P02` | The shell sends a failed batch of views again in parts | It makes no batches in a transaction |
| `\d pay` listed the columns of `risk.pay` too | It compared bare names | The server resolves the name, by `regclass`. `\d` lists every schema |
| `pg_dump --format custom` failed | `pg_shseclabel` was missing | It exists, and is empty |

**Test.** `SqlCommandTest.aViewsOwnErrorIsShownInATransaction` and `aDescribedNameMeansWhatItDoesInAQuery`, and `DumpTest`, all seen to fail.

**Cost.** `\d` of an unknown name is now an error.
