# Kernels or generated code

## The problem

Operators run as vectorised kernels: loops over one column at a time, written once and chosen by type. Code that is generated
for a plan can fuse those loops and keep a row in registers. It might be faster, but views come and go all day, and each node would
have to compile them.

## What was built

The profile of 3,000 queries is flat. Its largest parts, groups and join indexes, wait for cache misses, which no generated code
avoids. So I took the two hottest paths that are bound by the processor, and generated both with Janino (commit `52d8e27`):

- **Filters.** One loop for each distinct filter, with its constants inlined. The hash index on equalities still picks the
  candidate rows, so it competes with the best of the kernels: shared bit sets, and an index on bounds.
- **Folding.** One loop for each shape of partials, which hashes, groups and adds in one pass. Shapes with text or NULLs fell back to the kernels.

## Measurements

`FlowBenchmark` (see [the shared plan](shared-plan.md#second-round)), with 6 shards and 1,000 rows an epoch. The three variants ran
side by side, twice, on a busy 32-core AMD EPYC. The first column is the second half of a run. The others are CPU-seconds in the
whole run, from async-profiler.

| queries | variant | µs for each payment | matching | folding | the JVM's own threads, mostly compilers |
|---|---|---|---|---|---|
| 3,000 | kernels | 15.1, 16.3 | 1.0, 1.1 | 1.2, 1.4 | 13, 16 |
| 3,000 | generated filters | 17.1, 18.4 | 4.3, 4.4 | 1.1, 1.2 | 28, 31 |
| 3,000 | generated folds | 15.0, 16.5 | 0.9, 1.0 | 1.4, 1.7 | 13, 14 |
| core 3 | kernels | 2.6, 3.1 | 0.15, 0.14 | 0.5, 0.6 | 7, 8 |
| core 3 | generated filters | 3.1, 2.9 | 0.10, 0.09 | 0.6, 0.5 | 8, 8 |
| core 3 | generated folds | 2.7, 3.2 | 0.13, 0.14 | 0.6, 0.6 | 8, 7 |

All variants sent the same rows and held the same bytes.

## The choice

**Kernels.** With three queries, generated filters match a third faster, which is under 1% of the plan. With 3,000 they are four times
slower over the run, and still cost 2 µs more in its second half. Each of some 1,500 loops runs too seldom to be compiled early, and each tests
again what the bit sets answer once for all filters. They also double the compilers' work.

I expected the fused fold to win. It did not: its branch on "new group or not" cannot be predicted, and it must allocate its output before it
knows the size. The kernel numbers the groups once, and then adds each column with no branch.

The attempt paid in another way. At first the generated fold never ran, because every key had an array of marks with no mark in it: one delete in
a write had given one to each column. Dropping those arrays made checkpoints a quarter smaller.

Not tried: generating whole operators, such as a join's probe, or one class for all filters.
