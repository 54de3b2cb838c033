# A text fails with "none of it is saved", and its `DELETE` is saved

**Found by** an independent tester (a model) of the core.

**How it showed.** `DELETE FROM t; CREATE TABLE r AS ...; GRANT SELECT ON r ...;` and a bad `INSERT` gave `23502`, and `t` was empty. `CREATE TABLE x AS ...; SELECT 1/0` left `x`.

**Cause.** Outside a block, a definition that used a staged table committed everything before it. And `CREATE TABLE AS` always took itself for the last statement.

**Fix.** Only the table gets its name early, as in a block. Where a commit cannot be avoided, a later error is given as `40003`.

**Tests.** `TransactionalDefinitionsTest.anErrorInATextIsTrueOfTheStatementsBeforeIt`.

**Cost.** None.
