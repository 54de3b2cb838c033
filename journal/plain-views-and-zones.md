# Plain views, and the session's time zone

Both are things that one session says and another depends on. The options not chosen were argued, not built.

## A plain view is its text

It could be stored as a checked plan, as a materialized view is. But a plan names its inputs by id and column number, so each
replace and each `ADD COLUMN` would have to rewrite the plain views above it. And it could not hold `now()`, which is a main
reason to have a plain view: "the last hour" of a materialized one.

So it keeps its text, and is bound again wherever it is read. That costs a parse for each read. Text alone would let `*` grow
when a table does, so it also keeps the column names that each input had.

A materialized view holds the expanded plan, and the ids of the plain views that went into it. A replaced plain view gets a new
id. So if a replace wins a race with the creation of a materialized view, that creation fails, and never runs the old query.
Replacing a plain view under a live materialized one is refused. It could start a build of each dependent, but the plain view
would then have to switch at the builds' position, and a statement that looks free would start long work.

Only the author's node binds text, so only it can tell that a plain view fits the replaced view under it. At first nothing tied
that check to a position, and a plain view that raced the replace could be left broken. Now a replace lists the plain views that
it checked, and a plain view the ids that it read. Whichever is logged second is found to be out of date, and is bound again.

## The zone is written into the expression

Sessions were in UTC at first, and JDBC's own zone was met with a warning. A literal with no offset was then stored hours from
where PostgreSQL puts it.

PostgreSQL reads the zone when an expression runs. Here a plan runs on other nodes, long after its session has gone, and must
give the same rows on every replay. So while a statement is bound, each cast or call that depends on the zone becomes one that
takes the zone as an argument. In UTC nothing is rewritten, so those plans keep their fast kernels and still share state.

The zone reaches the casts as a scoped value. A parameter would have gone through every call of `Casts` and `Functions`, most of
which have nothing to do with time.

The cost: two authors in different zones who write the same `date_trunc('day', at)` get different views, which share nothing.
`dunlin sql` therefore starts in UTC, as psql does, and not in its machine's zone.

`TimeZonesTest` compares nine zones with PostgreSQL. The one difference that it found was in the zone databases: Java's gives
`CET` the local time of Brussels in 1800, and Debian's does not.

## When the zone's rules change

Nodes with different time zone data refuse each other, but all can be restarted on a new JDK. A stored row may then have been grouped under one day, and be retracted under
another. The manual only told the operator to drop such views first, and JDKs get new data several times a year.

| option | why not, or why |
|---|---|
| Keep the rules in the data folder, or in the view's plan. Argued, not built | The view would agree with itself, and differ for ever from the same query run once |
| Refuse to start on new data. Argued, not built | Most releases change no zone that a cluster uses |
| Keep a hash of the rules that a view can consult, and suspend it if that changes. **Chosen** | Only those views stop, with a reason, and a replace mends them |

The suspension is logged, and not made while the definition is replayed, since that would renumber the operators of later views. Gateways wait for it before they serve.
We saw it on three node processes with a copy of the JDK in which Paris had London's rules: a reader that polled through the restart never got the old rows, and a view in Tokyo's zone stayed live.
