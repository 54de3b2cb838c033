# `INSERT ... RETURNING` gives its rows in the order of the shards

**Found by** an independent tester (a model) of the clients.

**How it showed.** Ten generated keys came in another order than the rows of `VALUES`, so a client that matches them by place gave each object another's key.

**Cause.** The gateway joined the shards' answers as they came.

**Fix.** It sorts them by the places of their keys in the write.

**A gap.** An independent tester (a model) found that a repeat whose query finds other rows got another order. An `UPDATE` or a `DELETE` now gives its rows by hash. For an `INSERT` from a query, see [the order of a repeat](repeat-returns-another-order.md).

**Tests.** `RequestsTest.anInsertReturnsItsRowsInOrderWithKeysThatItsNameDoesNotTell` and `aRepeatThatFindsOtherKeysReturnsItsRowsInTheSameOrder`.

**Cost.** A sort of the returned rows. Not measured.
