# One payment of zero ended the subscriptions to all alerts

**Found by** an independent tester (a model) who ran a fraud platform.

**How it showed.** A rule had `HAVING max(amount) / min(amount) > 500`, under a `UNION ALL` of all alerts. After a card check of zero, a service that could read only the alerts lost its subscription, and could neither start another nor resume across that time. A sink to PostgreSQL stalled.

**Cause.** A hidden row in doubt can take its group out of a view, and [that tells its key](failed-condition-shows-a-hidden-key.md#the-row-that-went-missing). The test for such a view asked whether it has a condition that can fail, and whether it combines rows, but not in which order.
The sink refused any row in error.

**Fix.** Only a condition at or below a step that combines rows counts. One above it puts only its own row in doubt, which the service gets as an `error` with no cells.
The sink subscribes as such a user does: a row that fails is deleted, and inserted once it is right. It shows that in `last_error`. It still stalls if the table has columns or delete triggers of its own, since the delete would lose those values or be taken for real.

A filtered subscription also ended when a row was deleted whose failed cell its `WHERE` read. It took only an `error` and a `clear` for rows in error.

**Tests.** `UsersTest.aRuleWhoseHavingFailsEndsNoSubscriptionToAllAlerts` and `aFilteredSubscriberOutlivesTheDeleteOfARowInError`, and `SinksBeyondKafkaTest.aRowInErrorIsLeftOutAndReportedUnlessItsDeleteWouldLoseMore`.

**What is left.** A `WHERE` or `ON` that fails *below* a group or a join still ends such a user's subscription, and one such rule in a union does so for the errors of all. To go on with no leak, the failed input would have to become a row of its own, as one with a failed key does, and its group go on without it. That changes what views store.

**Fixed later.** The binder now notes in each query version whether a doubt can spread, so such a user resumes across an error and the replace that mends it.
From plan version 9, a row in doubt keeps its constants readable, so a `SELECT` of one healthy rule of the union works, for those who may read the tables.

A view may ask to leave its rows in error out, as a filter on top of its plan (`SkippedErrorsTest`). The other design kept them in the view and hid them from readers. It would count them by a scan of the view, and not by running its query.
But every path to a subscriber would have had to hide them, and a replace that turns the option on would have ended subscriptions. It was argued, not built.
