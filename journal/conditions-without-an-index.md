# Conditions that no index answers

## The problem

Under [3,000 unlike views](unlike-views.md), matching and projecting take 47% of the plan's time. Each view has its own tree of kernels, which gets a few rows in an epoch. So the time goes into calls, cache misses and the arrays between the calls.

The change gains 14% of the plan under unlike views, and changes no store and no result. It was parked for want of tests, and is in the product since `923232d16`.

## What it does

| change | |
|---|---|
| `Range` | A `BETWEEN`, with or without `NOT`, is one pass. So is a remainder by a constant in a range, which has no branch |
| `TextTest` | A condition on one or two coded texts remembers its outcomes, so `lower(currency) LIKE '%u%'` is a look into a table |
| `UnlessError` | One kernel serves a nest of `unless_error`, and looks at each distinct cause once |
| narrowing | `OR`, `IS NULL` and the test for true-or-error narrow rows in place. `COALESCE` fills only the NULLs, and sums of two columns have a tight loop |
| `Terms` | A fanout keeps plain columns and constants in arrays. Filters that begin with one condition share its rows |

## Measurements

`FlowBenchmark` on one shard, with seed 90417 and `-Dcards=30000 -Dhistory=2000 -Drows=1000`. The changes were timed in two lots, and not one by one. The machine's load was up to 250, and two runs of like code differed by up to 15%.
So the steadiest figure is the fanouts' time over that of the rest of the plan, within one profile.

| | µs, side by side | µs, side by side | fanouts over the rest | garbage, kB |
|---|---|---|---|---|
| before | 84.1 | 87.4 | 0.89 | 74 |
| the first three changes, and most of the fourth | 72.1 | 72.1 | 0.70 | 58 |
| all, but with branches in the remainder | | 82.7 | 0.63 | 56 |
| and a read of all of a tree's kernels before each call | | 79.7 | | 56 |

The last did not show above the noise, and was dropped. The full set went from 9.6 to 9.3 µs, which is noise too.

On three nodes of two cores at 6,000 events/s, runs in turn gave 641 and 569 µs an event, and then 520 and 442: 11% and 15% less. The first old run was cut off, and its new one took 623.
The full set ran beside them, and took 9% and 2% *more* in the same pairs. The machine drifted by more than any of these differences, and the answers were not checked. [The method is here](store-the-row-fold-later.md#what-was-tried).

**The goal of 1.5 times is missed.** What is left is flat: each view's cold objects, joins, and thousands of tiny stores. Sums of decimals of varying scale also keep whole families of aggregates from folding in place, which a profile puts at a few percent.

## Wrong turns

- **A remainder's range by one multiplication.** The fraction of a quotient rises with the remainder, but only for small numbers that are not negative. The benchmark's ids fell back to a division, so it was taken out.
- **Remembering too much.** A call that a meter has stopped gives an error for that pass alone. `is_error` makes a value of that, and `TextTest` remembered it for every shard and view that shares the kernel.
  That would have been a wrong answer. It was found by reading, and such conditions are no longer remembered. `RandomConditionsTest` has a case that fails without that.

## How it was checked

`RandomConditionsTest` compares 3,000 random conditions with an interpreter, on NULLs, errors, extreme numbers and coded texts. The tests of expressions, operators and the dataflow passed, as did `Format8Test` and 240 seeds of the simulator.
About 80 random histories agreed with PostgreSQL before a time limit ended them. A run of 60 seeds with `--expiring` and `CarelessTest` met their time limits on the busy machine, with no result.
Once it was taken up again, those tests passed with the random histories, definitions, scans and typed views against PostgreSQL, `CarelessTest`, and the simulator's floods and retentions.
