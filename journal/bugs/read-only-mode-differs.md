# `SET transaction_read_only TO DEFAULT` does nothing

**Found by** a fixer (a model), who followed up a suspicion by running 45 short scripts of settings against both PostgreSQL 15 and Dunlin.

**How it showed.**

| script | PostgreSQL | Dunlin |
|---|---|---|
| `SET transaction_read_only TO DEFAULT`, or `RESET` | off | unchanged |
| `SET TRANSACTION READ WRITE` in a read-only transaction, after a query or under a savepoint | `25001` | the transaction could write |
| `SET TRANSACTION READ ONLY` under a savepoint, and `RELEASE` | as before the savepoint | read-only |
| a value that is no boolean | `22023` | `22P02` |
| `RESET server_version` | `55P02` | success |

**Cause.** No value was taken for no change, and the mode was treated as a plain setting.

**Fix.** Each now gives what PostgreSQL gives.

**Tests.** `RequestsTest.aTransactionMayWriteAfter` and `aSettingIsRefusedAsInPostgres`. Each of the differences was seen to fail without the fix.

**Cost.** A script that turned a read-only transaction to writing after a query is now refused. The changelog says so.

**Still different.** `DEFAULT` after a query gets `25001` like `off`, where PostgreSQL 15 lets the transaction write. `set_config`, `COMMIT AND CHAIN` and `transaction_deferrable` are refused.
