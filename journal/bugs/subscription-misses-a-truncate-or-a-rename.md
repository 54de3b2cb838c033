# A subscription keeps truncated rows, or an old label

**Found by** an independent tester (a model) of subscriptions.

**How it showed.** The table differed from PostgreSQL's while the subscription showed as running, after either of these:

- One transaction made a partition or truncated its table, wrote rows, and truncated that partition by itself.
- An enum got a label, which was used and renamed between two looks at the catalog.

**Cause.** PostgreSQL sends no event for either, and the catalog has no trace. A file that the same transaction made is truncated in place, so it keeps its number.
A row of `pg_enum` that was inserted and updated looks like one that was only inserted. Two old labels that swapped names passed too, as did any label inside a composite type or a domain over an array.

**Fix.** The rows themselves are the only evidence, so `RowChecks` looks the doubtful ones up by key. The database is ahead of the stream, so a difference counts only
if the stream reaches the lookup's position with no later change of that row. Nothing is committed until then. `EnumLabels` keeps each label with the transaction that last wrote it, and trusts it only in transactions that began after it was seen.

| other option | why not |
|---|---|
| Stall whenever a transaction fills a partition that it made, or uses a new label | Both are ordinary, and a stall costs a copy of all tables |
| Compare counts | It scans the whole table in the customer's database, and needs a temporary slot for a snapshot at a known position |
| Require that each label sent still exists | A label can be renamed and then added again |
| Look up one row for each partition | Changes come under the table's oid, so only the first row's partition is known |
| Delete the missing rows here | A lookup that is wrong would then lose rows, where now it only stalls |

**Tests.** In `SubscriptionTest`: three cases of `whatIsNotSentStallsItUntilARefresh`, and `aLabelThatIsRenamedBetweenTwoLooksStallsIt`. `newLabelsAndPartitionsWhoseRowsChangeLaterDoNotStallIt` has the ordinary cases.

**Cost.** One query for each 5,000 doubtful rows, and none for other rows. An enum inside a composite or range type now stalls when it gains a label, since those values are not parsed.
