# Windows outlast the retention

## The problem

Under [expiry by slices](expiry-by-slices.md), a short window left its view when the horizon passed its start. So a view of daily totals lacked up to a day of rows that were within the retention, and the promise R2 had been weakened to allow it.
Any group by a window left so, unless its maker had opted out.

## Which rows stay

The options that lost were argued, and not built.

| option | |
|---|---|
| Keep a window until its end, though its first rows have gone | A rebuild, a restore and a transaction could not compute its total |
| Move the horizon from one window's bound to the next | Sliding windows and zones have no common bounds, and a day's rows would leave in one version |
| Always keep a quarter more | Simple, but every table would pay, and every `count(*)` would change |
| **Lag by the longest short window of the table's views** | Only tables with such views pay. Rows still leave evenly |

A window's nominal length is not enough: a day may have 25 hours, and a day of 23-hour bins up to 46. So each window has an expression for its highest value before a time, and one for its lowest after, and the lag grows until the two part.

A new view with a longer window finds the horizon inside its oldest window. The record of a step therefore names the time up to which it has covered windows, and one that ends later stays. `retention_start()` shows that time, since no checker could state the rule without it.
A longer retention leaves that time where it is. To take it back would bring windows back with a part of their totals, which a sink would write over the final ones.

That oldest window at first lacked some rows if it read a pre-aggregated join. [The join's bin is now refilled](refilling-the-horizons-bin.md).

## Which groups leave whole

| option | |
|---|---|
| Opt out in four more rewrites | The next rewrite would forget it too |
| Wrap the user's keys in a marking function | Filters that are pushed through the key would no longer find an index |
| **A field of the aggregate, worked out from the query as written** | It also serves as-of joins, transactions, and views that are suspended and have no operators |

## Cost

A table with short windows holds up to a quarter more rows, and its other views count them. A `HAVING` prefilter now takes only aggregates whose window is of a table's own time.
