# Exceptions that no longer stop a node

Any unexpected exception stopped its node. That is right for damaged state. But expressions and definitions run on every node, and again in every replay, so one slip in a function or in the planner took the whole cluster down. Testers found five such slips in one release.

## Expressions

A whole expression catches what its kernels throw, and tells the thread's meter. A statement fails as before. A view's meter halts the expression's users, as it does for a slow one, so the halt travels in the very message that lacks their rows, and a logged order suspends their views.

Two places run a view's expressions with no such meter: the root of a shuffle, and deferred input. A split that throws is repeated for each feed alone, to find whose it is. An operator whose deferred input fails is halted from the first epoch of that input, and the halt is saved in the same checkpoint.
What a view computes only when it is read fails that read.

| option | why not |
|---|---|
| Make it the row's error, like a division by zero | The planner carries errors only out of expressions that are known to fail. A filter would drop the row in silence |
| Halt the operator that was at work | For a table's feeds, that is every view of the table |
| Reopen the shard, with the operator barred | It costs a failover on each node in turn |
| Catch everything that an operator throws | Its stores may be damaged. That still stops the node, and the second stop suspends the view |

## Definitions

The planner changes in place, so after an exception the catalog's state machine is thrown away, with all that it has said of that epoch. `GuardedStateMachine` makes another from the last catalog snapshot and the records since, and finds the first failing record by bisection.
A definition is refused with `XX000`. A rebuild suspends the view whose planning threw. Any other order ends the builds or suspends the views that it was for. An upgrade that throws still stops the node, as does a state that fails with no record at all.

Shards then go on under a planner that was read back, whose plans share no object with the last. The random tests of the dataflow now make that change in each run.
If an exception should come on only some nodes, [the catalogs' digests](bugs/a-returning-guest-misses-a-definition.md) differ where relations or operators do.

| option | why not |
|---|---|
| Try each epoch on a second state machine first | It doubles the time and the memory of all planning |
| Copy the planner's state before each epoch | A dozen classes would each need a copy that no later field may be missed in |
| Blame the record that was being applied | Much planning waits for the epoch's end |

Shards compile a join's condition and a window's terms themselves. The planner now compiles them first, so that a failure refuses the definition.

The options were weighed by reading, and none was built.

## Tests and cost

`FailingExpressionsTest` puts an expression that throws at random places in ten kinds of view, and `FailingDefinitionsTest` has the planner throw after random calls.

Each node keeps the last catalog snapshot in memory, deflated, and the definitions since. A failure reads that snapshot a few times on the event loop, which would take seconds with thousands of views. Neither was measured.
