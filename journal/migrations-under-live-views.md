# Migrations under live views

**Problem.** A user whose database renamed, dropped or widened a column had to drop the table here, with all its views. Only the chosen options were built, and no speed was measured.

## Renames

A plan names relations by id and columns by place, so a rename changes no operator. But a view's text is bound again at each replace below it and at each upgrade, and a plain view's at each read.

| option | |
|---|---|
| Rewrite the texts | It needs a printer that resolves every name. `USING (c)`, `NATURAL JOIN` and an inner name that captures an outer one each need more than a new word |
| Put `WITH old AS (SELECT ... FROM new)` before the text | It breaks `public.old` and `_version`, and hides the table's key |
| **Keep the written name beside the present one in each input** | The text means what it meant. It is shown with old names, under a comment |

## Wider types and NULLs

Plans rest on both. A product of two `NUMERIC(4, 2)` is computed in a long with no check for overflow, and `NOT IN` over a `NOT NULL` column is a plain anti-join.
So changing only the catalog would give wrong answers.

| option | |
|---|---|
| Refuse while a view uses the column, as PostgreSQL does for types | That is the problem itself |
| Replace the views one by one, and then alter the table | A failure leaves some with new types, and thousands take thousands of builds in turn |
| Rebuild all views over the table | A backfill of 3,000 views for a column that five use |
| **Rebuild those whose text fails to bind with the column hidden, as one prepared commit** | No new protocol. It costs a bind of each view over the table |

Only changes that keep each value's cell are taken. A new scale would need rows in two forms, in the table and in logged writes.

## Dropped columns

The column keeps its place under a reserved name, as in PostgreSQL, so stored rows, plans and writes in flight stay valid. The price is that each way to a client must hide it.
A Java writer sends columns by place, so the catalog keeps a table's last 32 shapes, and the writer's stamp says which it knows.

## Races

A view that was bound before a migration may be logged after it. Each input records the count of migrations at its bind, and the view is bound again if something that it reads has a later one.
One count for the whole catalog was the first design. With it, any rename would have thrown away any transaction's finished backfill.
In the other direction, a migration lists the views that it examined, and is bound again if those are others by then.

## Left to do

- A migration with a long backfill may never finish while views over its table keep being created. Those should wait for it.
- A new scale, `SET NOT NULL`, new constraints, `CASCADE`, and renaming a view's column.
- A subscription could follow a rename or a drop by the column's number, with no refresh.
- The simulator's seeds have no migrations. `MigrationCasesTest` scripts the races and power cuts.
