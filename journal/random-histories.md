# Random histories

## The problem

Every view must equal PostgreSQL's answer after every revision. The first test of that played some 17 views at a time, read
each after each step, and skipped every answer with an error in it. It was too slow for
100,000 views, and a failure was a script of a hundred statements.

## A history is data

The first generator drew each statement while it ran, from the answers so far. Now a seed gives a list of statements with no
database at hand, and a step that names something missing is skipped. So any part of a history is a history, shrinking is
leaving out steps, and a shrunk failure is pasted into a file as a fixed test.

## Judging errors

| option | why not, or why |
|---|---|
| Skip an answer if either side fails. Built first | It could not show two kinds of wrong error, which are in [errors as values](errors-as-values.md) |
| Demand that both fail together. Argued, not built | Whether PostgreSQL reaches a row depends on its plan. It fails alone on many answers where a false conjunct spares us |
| Ask PostgreSQL what may fail, and what the answer is without the errors. **Chosen** | Each fallible expression is marked, so one text gives the query, two repaired twins, and probes of its rows |

## Where the time went

We guessed that PostgreSQL would be the cost. It was about a tenth. These are rough figures, from threads' CPU time on a
machine that other work kept busy.

| step | CPU for each case |
|---|---|
| A fresh read of every view at every step | 200 ms |
| A subscriber's copy in place of most reads | no better. Each epoch costs something for every live view, and the epochs were as many |
| Reads that wait for no epoch, views created at once, and several clusters | about 100 ms |

The profile also found a fault in the engine: the survey for runaway joins walked the plan in every epoch, and was half of all
samples.

Skipping reads had one trap. Two writes with no read between them can share an epoch, and then no version holds just the first.
One cheap read now ends each step.

## What it found

- A lookup in a view by an interval, a float or a plain `NUMERIC` missed the equal values that print differently.
- `variance` and `stddev` refused `DISTINCT`.
- A `CASE` did not guard a subquery that takes a first row.
- Timestamps end 30 years before PostgreSQL's, which was not listed as a difference.

## What the long runs found

The first 101,478 cases had one difference, and the next 107,856 had one refusal. Each is now a fixed history.

| seed | what it showed | what we did |
|---|---|---|
| 201382 | A sum of only `-0` was `0`. We had listed that as a difference, and the comparison hid it wherever a query groups | Sums count their negative zeros. Exempting sums from the comparison would have hidden more |
| 308645 | Three nested variances were over the limit on an expression's terms | The measure took an aggregate's argument for part of what reads its result, which no planner merges |

One random query of the shorter test was over the limit on a plan's steps. We first took it for a guard that failed, and then
thought of skipping large queries. The cause was `< ALL`: a union of a semi and an anti join, which holds both sides twice or more.
It now compares with the subquery's least or greatest value. Subqueries that are correlated by an inequality still double the
plan unless they are a whole condition of `WHERE`, and about one history in a thousand is given up for a plan over the limits.
