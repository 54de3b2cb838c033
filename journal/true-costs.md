# Each view pays for its own functions

## The problem

A view with twelve regular expressions in its `WHERE` got payments refused, and was last of 52 by `cpu_millis`. An operator runs the conditions of all its feeds, and each view bore an equal part of that. The figure was also a total since the shards were loaded, so an old cheap view could hide a new costly one.

## Options

| option | why not, or why |
|---|---|
| Time each feed. Argued, not built | The predicate index tests 64 filters at once, and a reading of the thread's CPU clock costs more than most filters do |
| Divide by each expression's estimated cost. Argued, not built | A pattern's cost depends on the data, and on how many rows reach it |
| Sample stacks. Argued, not built | A stack does not say whose expression it is in |
| **Keep the times that the meters take already. Chosen** | Each function that runs row by row, and each expression of 128 calls, is timed to find runaways. Keeping that costs two lookups in a small map for a run of rows |

## How it works

`TimedCalls` adds up an operator's calls. Every 2 s, `CpuAccounts` moves each call's time to its users in equal parts: the operators at the ends of its feeds, and the views whose last steps have it. Finding the users walks all of the operator's expressions, so under 10 ms of calls stay where they are.
A call with no user was for a view that has been dropped, and is charged to nobody.

The same step keeps a rate that decays over 10 s. It is kept on the shard, since a query of `dunlin.queries` has no earlier sample to subtract. Disk is the length of the operator's runs in the shard's files.

## Measured

That view ran beside 51 cheap ones on four nodes, which shared four busy cores, for 10 s at 10,000 payments a second. Each row is one run. We did not measure what the accounts themselves cost.

| | its place by `cpu_millis` | its `cpu_millis` |
|---|---|---|
| format 8 | 52 of 52 | 105 |
| now | 1 | 4,443 |

## What is left

- Index probes, copies and plain arithmetic are still divided equally among an operator's views.
- The input that an unwatched operator puts off is stored outside any meter, and so is charged to nobody. Nor are one-off queries, and the last steps of a view that is only read.
- [Shares](shares.md) act on these figures.
