# Clauses after parentheses were applied after those inside

**How it showed.** `(SELECT ... ORDER BY id DESC LIMIT 4) OFFSET 2` gave two rows, and PostgreSQL four. `(SELECT ... LIMIT 3) ORDER BY id DESC` sorted any three rows, where PostgreSQL gives the top three.

**Cause.** Parentheses were taken for a subquery. In PostgreSQL they are not one, and the clauses on both sides belong to one query.

**Fix.** `QueryBinder` joins them, unless both sides have the same clause. PostgreSQL refuses that, and Dunlin still applies one after the other.

**Test.** Three lines of `queries.sql`. The first was seen to differ on running nodes.
