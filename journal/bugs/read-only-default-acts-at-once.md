# `SET default_transaction_read_only` acts on the open transaction

**Found by** an independent tester (a model) of the clients.

**How it showed.** A block that set it could no longer write, and a read-only block that cleared it could. In PostgreSQL it is for the next transaction.

**Cause.** A transaction with no mode of its own read the setting's present value.

**Fix.** It reads the value from its start, which is kept for a rollback anyway.

**Test.** `RequestsTest.theDefaultOfReadOnlyIsForTheNextTransaction`.

**Cost.** A text that sets it and then writes now acts as in PostgreSQL. The changelog says so.
