# The upgrade broke a view with `nullif` of a `cidr`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the upgrade or a restore, such a materialized view was suspended, and a plain one gave `42P17`.

**Cause.** The [fix of that function's type](small-differences-of-types.md) brought it. The view's text now gave an `inet` for its `cidr` column.

**Fix.** If a stored text no longer gives its view's types, and the view has a `cidr` column, it is bound once more with the old rule (`OldTypes`).
A cast back to `cidr` would not do, since it would also hide an input that a replace has really changed to `inet`.

**Test.** `OldTypesTest`, and `fixed/test_upgrade_breaks_a_view_with_nullif.py`.

**Cost.** Such a text is bound twice. `CREATE OR REPLACE VIEW` with the same text is a new definition, and needs `::cidr`.

## What is left

`upgrade_changes_a_view_with_an_inner_nullif`, which a second independent tester (a model) found. Inside another expression the new type does not show in the view's columns, so the old rule is not tried. The view then gives PostgreSQL's values and not its earlier ones, or fails at a function that takes a `cidr`.
Binding by the old rule in all cases needs a mark on each view of which release made it. That was not tried.
