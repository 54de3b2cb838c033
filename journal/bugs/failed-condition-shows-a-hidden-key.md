# A granted view shows the key of a row that it never held

**Found by** an independent tester (a model) of the clients and of access.

**How it showed.** A view for one tenant had `WHERE (doc->>'tenant')::int = 5`. Another tenant's row got a value that does not cast, and its key was in the error and the subscription of a user who could read only the view.

**Cause.** A row whose condition fails may or may not belong, so it stays in the view as an error, with its key. Errors and subscriptions treated it like any row of the view.

**Fix.** One rule, `Permissions.readsTablesFrom`: the cells of a row in error are for those who may read every table behind it. Others get the SQLSTATE alone. For their subscriptions the row is blanked before changes are paired, so the old row is deleted and the error stands alone, which subscribers already had to handle.

**A gap.** An independent tester (a model) of this fix resumed from before a replace whose new query read only her own tables, and got the key: only the present query was judged. Earlier queries' tables are not kept, so a row in error from before the last replace, or before her grant, now ends the subscription with `72000`.

**Tests.** `UsersTest.aRowWhoseConditionFailsIsShownOnlyToWhoMayReadItsTable` and `aResumeShowsNoFailedRowOfAQueryThatWasReplaced`.

**Cost.** Such a user is no longer told the key of a row that does belong and has a failed value, since a cell does not say where its error began. A copy that is resumed after she has gained or lost the tables may keep an old `error`.

## Which reads fail

The key still decided which reads failed, so `WHERE email = 'guess'` told whether a guess was right. Three ways to close that were worked through at first, and none was built.

| option | why it lost |
|---|---|
| Make the key an error too | A row whose key is an error fails every lookup, so one bad input would stop all users' reads of the view. It also changes stored rows |
| Fail each of her reads while the view has any such row | Each of her lookups would scan the whole view |
| Leave the row out for her | It may be her own, and the answer would be wrong in silence |

A second look, by a fixer (a model), found the leak wider than this entry had said, and built nothing either.

- Ranges work too, such as `email < 'i'`, so she can bisect the key and need not guess it. Under a plain view the same goes for each column that it selects.
- PostgreSQL 15 gave the same outcomes as the plain view for six such queries of a `security_barrier` view.
- A lookup of the right key must fail or be wrong. So a lookup of a wrong key must fail too, and for that it must know of every shard's rows. Views compute their last steps when they are read, so only a scan can tell.

| option | why it lost |
|---|---|
| A scan beside each of her reads, of only those views whose condition can fail | It was priced by two queries of a view over a million rows, on three nodes of one core under `read_mode = 'latest'`: 45 ms for the scan, and 7 ms for the lookup. The scan grows with the table. It would be paid while no row fails, also under a condition that `CASE` guards. One bad row would stop all such readers, and a subscription to a view of her own would still tell |
| Hide the key in reads that scan anyway | Lookups and `IN` lists would still tell, so keys that can be counted through would gain nothing |

**Fix.** A third look took the first option, but only in her plans. Where a text names a view, the binder puts a `RowMask` over it if the text's author may not read its tables, and `FailingConditions` finds a condition or key that can fail.
Above that step every cell of a row in doubt is an error, so nothing is left for her conditions to ask. The author of a stored text is its owner, whoever binds it again. So her plain and materialized views are masked too, and their subscriptions tell nothing.
The step is a new function, `masked`, so stored plans keep their meaning. An upgrade binds old views again, which masks them.

A first version used `unless_error` with one argument as the mark. SQL can call that, so an old plan could have held it. Keeping a count of such rows in each view would have kept her lookups, but changes what every view stores.

**Two gaps.** An independent tester (a model) of that fix bisected hidden keys in two more ways.

| view | cause | now |
|---|---|---|
| `HAVING count(*) > 1`, `LIMIT`, `NOT EXISTS` or `EXCEPT` over a materialized view with a failed value | It got no mask, as no condition read that value. But any error in a view's row puts it in doubt for its readers | Such a row spoils groups, ranks and outer joins in `FailingConditions` too |
| A plain view with a left join on a key, or a scalar subquery, whose condition fails | The left row is not in doubt, so the mask did nothing. But which left row had the error told its partner's key | The mask acts on any error in the row |

**Two regressions.** The same tester found that each plain view of hers added a mask, so a chain of 60 got `54001`. Her own plain view now gets none, since its inputs have theirs. `UsersTest.aUsersOwnPlainViewsAddNoFurtherMask` was seen to fail.
And every window function counted as one that can fail, so a condition on `lag(id)` masked its view. Now only a sum does, or one whose input can. Its case in `MaskedRowsTest` was seen to fail.
Another independent tester (a model) found that this had unmasked a view whose `RANGE` frame has a key that can fail, as a far date does. That puts its whole partition in doubt, so it now counts as an order. That case was seen to fail too.

**Tests.** `MaskedRowsTest` and `UsersTest.whichQueriesFailTellsNothingOfARowWhoseConditionFails`, both seen to fail without the mask, and the first also for each gap. The known issue's own test passed, and is gone.
Once, with that first version and on three nodes, 72 views of hers over 8 granted ones agreed with the administrator's queries while no row failed, failed while one did, and did so across a kill of all nodes.

**Cost.** Her lookups of such a view are scans. Over a table of 200,000 rows, on three nodes that shared three cores, under `read_mode = 'latest'`, the median of 40 was 35 ms for her and 6 ms for the administrator.
One row in doubt fails all such readers of that view. In a view with such a condition, so does a failed value, since a cell does not say where its error began. Her conditions no longer move into such a plain view, so a large one can reach the limits of a one-off query.
Nobody else pays, and neither do views whose errors can be only in selected values.

## The row that went missing

A hidden row in doubt also puts in doubt the group, or the left row of a join, that it would belong to. That row then left her subscription, which told the hidden row's group or join key. The same tester found that.

**Fix.** `SoundVersions` ends her subscription with the error of her `SELECT`, before any row of such a version. A version in several parts waits on disk, since its deletes come before its errors.
A resume could start inside a time of doubt, where a group that never changes would tell as much. So without a snapshot the view is read once, and all changes are held up to that version.
A view that only filters and projects goes on as before, as a row in doubt there stands only for itself. To go on showing the row could have been wrong, and to take all rows away would have needed a count in each view.

**Test.** `UsersTest.noRowGoesMissingToTellTheGroupOfAHiddenOne`.

## The view from before a revoke

A materialized view that she made while she could read the tables had no mask, and kept its conditions on their rows after a revoke.

**Fix.** The binder records each mask that it leaves out for its author's rights, as an `UnmaskedRead`. Whenever the catalog changes, a view for which one no longer holds is suspended in that same epoch, and rebuilt from its text.
That also covers `REASSIGN OWNED`, and a view that was bound before a revoke and logged after it, which a comparison of rights before and after would have missed. An administrator's replace of her view is masked by her rights too.

| option | why it lost |
|---|---|
| Mask the views of all owners but administrators | Owners who may read the tables would lose their lookups and the keys of failed rows |
| Refuse reads of such a view until it is replaced | A plain revoke would stop views in which nothing fails. Open subscriptions, resumes and `error_rows` would each need the rule too |

**Test.** `UsersTest.aViewIsMaskedOnceItsOwnerMayNotReadTheTables`.

## What is left

She still learns that a row is in doubt, and its SQLSTATE.
