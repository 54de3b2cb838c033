# A quoted body reads what its names once meant

**Found by** two independent testers (models), of reports and of commits.

**How it showed.** A function `AS 'SELECT ... FROM limits'` gave each tenant its author's table. After a swap of tables or columns it read the old one. Its quoted times kept the author's zone.

**Cause.** Both forms of body were stored as a view, which keeps its inputs. PostgreSQL does that only for `RETURN`.

**Fix.** The catalog keeps the form. A statement binds a quoted body as its own text, for names, rights and times.
Rights, drops and migrations follow a stored text's recorded inputs, so under one the body cannot read anything else. There `QuotedBody` refuses the read if a name has changed its meaning. Under a materialized view it refuses the `ALTER`.

**Not changed.** Format 7 did not keep the form, so its functions act as `RETURN` until they are created again. A function still keeps its first tables from being dropped.
A [later fix](alter-races-a-view-over-a-quoted-body.md) covers a view that races the `ALTER`.

**Test.** Three cases in `UserFunctionsTest`, against PostgreSQL.

**Cost.** A new kind of record, and those refusals.
