# A failing input that spoils no group

## The problem

A rule has `WHERE 100 / amount > 20 GROUP BY card`, and a service may read only the rule. One payment of zero put its card's group in doubt. The group that went missing would tell
[a hidden row's key](bugs/failed-condition-shows-a-hidden-key.md), so her subscription ended. `on_error = 'skip'` kept it, but told that key, and told her of no error.

To go on, tell nothing and skip nothing, she must get each group as it is *without* the failing row, and an error that has no cells. An administrator is promised something else: that group as an error, and lookups of all other keys.
So either a view holds two results, or one of the two readers loses something.

## Options

[Shares](shares.md#a-failing-row-below-a-group) lists five that were argued before.

| option | why not, or why |
|---|---|
| End her subscription only if a row that she holds goes missing. Argued, not built | The group would still appear in the very version in which the error clears, and so name itself |
| Group by the doubt too, so that a key has a sound row and an error. Argued, not built | Short replaces, joins to a view's key and the pairing of changes all need one row for each key. `LIMIT 1` could return the sound row, with no error |
| A hidden twin of each such view. Argued, not built | It keeps both promises. But each rule under a union needs one, with its own builds, replaces, kept changes and backups |
| Isolate a view once it is granted. Argued, not built | A `GRANT` would rebuild thousands of rules, and change what others' lookups do |
| **Mask a failing row before the step at which it would spread. Built,** as `on_error = 'isolate'` | All its cells are then errors, so it is a group of its own, as a row with a failed key always was. No operator changes |

Above a mask, nothing depends on the hidden row's cells. So `FailingConditions` now stops at masks when it asks whether a doubt can spread. That also keeps a user's subscription to a view of her own, whose inputs are masked already.
A view whose errors would still spread is refused the option, so the option is a promise.

## Why it is not the default

The failing row has lost its key, so it might belong to any. With one payment of zero for card 2, an administrator's lookup of card 1 gives its count without the option, and `22012` with it.
As a default, one bad payment would stop all lookups of a view of features, and break programs that follow release 0.8. **So by default a subscription of such a user still ends below a group, a rank or an outer join.**

## Inner joins

A row in doubt only adds pairs in doubt to an inner join, and takes no sound row away. So those no longer end a subscription, with no option. She can count the errors, and so the hidden row's partners, but sees no cell of either.
A join whose equality can fail still counts as spreading, since the view's key may have been proved from it.

## Checked

`IsolatedErrorsTest` follows 12 queries through 21 random writes each, as a user with only the view. At each version her copy equals the query over the sound payments, and has errors with no cells just while a payment is zero.
It also has a union of rules through two migrations, a retention, a replace and a failover.

We did not measure the option's cost. A masked key can fail, so a join above a mask is an outer one underneath, and an isolated view shares no aggregate with a view that lacks the option.
