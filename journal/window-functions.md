# Window functions keep their input, and no results

## The problem

A velocity rule sums a card's last ten minutes for every payment. A correction changes the sums of the rows whose frames hold
it, and each of those needs its old result too, to take it back. The work should follow those rows, even when one key has millions.

## Options

| option | why not, or why |
|---|---|
| Compute a touched partition again, before and after. Argued, not built | A new row of a busy merchant would cost all its rows |
| A self-join on the frame, and an aggregate. Argued, not built | A new row costs its whole frame, and `lag` needs places, which every late row would move |
| Store each row's results. Argued, not built | A load from a checkpoint would have to compute all of them, and so would a view that nobody reads |
| A sorted tree that knows the size and the totals of its subtrees. **Chosen** | Any frame is a run of positions, and costs the tree's depth |

A row keeps its old weight and its change until the epoch ends, so one tree gives both versions. The nodes above a change have two
sets of totals for that time. Totals are only ever joined, never subtracted. So `min`, sums of floats, the scale of a `NUMERIC` and
errors need no case of their own, and a session's bounds are one more kind of total.

Totals are worked out when they are first asked for, and kept only for the highest eighth of the nodes. A load only inserts rows.
So does a window that no subscriber or other operator follows.

## Where a change stops

From each changed row the walk goes both ways. It stops when every frame has left the change behind, or starts at the partition's
edge, has taken the change in, and has the same totals in both versions anyway. The second rule is why a correction under a
running `max` of 300,000 rows took 44 µs, where a running `sum` took 332 ms to revise half of them.

Both rules need a frame's edges to move forward with its row. A month before 31 March at 01:00 is earlier than a month before
30 March at 23:00, and days in a zone do the same when clocks change. Such an edge has a day of slack: the walk goes that much further,
and does not use the second rule. Without it a revised row would be missed, and its old result later retracted with other values.

## What it costs

- A row that a correction revises costs 2 to 7 µs in a large partition, since each of its frames is found from the root. Sliding the
  last frame along would be faster, but needs subtraction or a second structure. We have not tried it.
- Reading a view computes its results again. Over a million rows, a read of one row by a column that is not the partition took 1.9 s.
- A window whose results depend on ties keeps all its input's columns, since their values break the ties.

The current figures are in [windows.md](../docs/reference/windows.md#what-a-change-costs).

## How we know that it is right

`WindowStateTest` tests every row against every frame, after each of 20 epochs of random revisions with duplicates, NULLs and errors.
Now and then it goes on with a new state, loaded from all changes in a random order. 1,500 seeds agreed. The random queries of
`testkit` have frames, time windows and joins bounded in time, and 12,000 of them agreed with PostgreSQL.
