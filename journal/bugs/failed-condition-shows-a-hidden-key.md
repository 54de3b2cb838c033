# A granted view shows the key of a row that it never held

**Found by** an independent tester (a model) of the clients and of access.

**How it showed.** A view for one tenant had `WHERE (doc->>'tenant')::int = 5`. Another tenant's row got a value that does not cast, and its key was in the error and the subscription of a user who could read only the view.

**Cause.** A row whose condition fails may or may not belong, so it stays in the view as an error, with its key. Errors and subscriptions treated it like any row of the view.

**Fix.** One rule, `Permissions.readsTablesFrom`: the cells of a row in error are for those who may read every table behind it. Others get the SQLSTATE alone. For their subscriptions the row is blanked before changes are paired, so the old row is deleted and the error stands alone, which subscribers already had to handle.

**A gap.** An independent tester (a model) of this fix resumed from before a replace whose new query read only her own tables, and got the key: only the present query was judged. Earlier queries' tables are not kept, so a row in error from before the last replace, or before her grant, now ends the subscription with `72000`.

**Tests.** `UsersTest.aRowWhoseConditionFailsIsShownOnlyToWhoMayReadItsTable` and `aResumeShowsNoFailedRowOfAQueryThatWasReplaced`.

**Cost.** Such a user is no longer told the key of a row that does belong and has a failed value, since a cell does not say where its error began. A copy that is resumed after she has gained or lost the tables may keep an old `error`.

## What is left

The key still decides which reads fail, so `WHERE email = 'guess'` tells whether a guess is right. `failed_condition_tells_key` shows it. Three ways to close that were worked through, and none was built.

| option | why it lost |
|---|---|
| Make the key an error too | A row whose key is an error fails every lookup, so one bad input would stop all users' reads of the view. It also changes stored rows |
| Fail each of her reads while the view has any such row | Each of her lookups would scan the whole view |
| Leave the row out for her | It may be her own, and the answer would be wrong in silence |
