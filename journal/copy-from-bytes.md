# COPY reads bytes, and where the other ways in lose their time

## The problem

`COPY` of CSV should reach half the Java client's rate. It read a byte at a time through a method, and made a `String` of every cell for
the type's parser. [`dunlin interfaces`](../docs/performance.md) was written to see that, and all other ways beside it.

## Options for COPY

| option | outcome |
|---|---|
| A CSV library. Argued | `COPY` must tell an empty field from `""`, take its own escapes, and name lines in errors. We would still make a `String` of each cell |
| Scan to the next special byte with a table, and read the usual spelling of numbers and times straight from the bytes. **Chosen** | See below. Anything unusual falls to the full parser, so errors have one source. `PlainTextTest` holds the two against each other on mutated text |
| Find the fields on one thread, since a quoted line break hides where a row starts, and make their cells on others. **Chosen** | See below |
| Send rows to their shards while the rest is still read. Argued | It would overlap the two halves, but a bad last line must leave nothing saved |

With 300,000 rows on a busy machine, the median of seven rounds went from 931,000 rows/s (884,000 to 975,000) to 1,095,000 (650,000 to 1,318,000), and the rows for each
CPU-second from 337,000 to 361,000. That is within the noise, and far less than we expected. From a profile we took the save for most of the wait.

Timers said otherwise. Of a warm `COPY` of a million rows, reading took 350 ms, splitting and encoding 100, the trial 10 to 90 and the save 170 to 260. With the cells made on other threads,
alternate runs on a busy machine went from 996,000 and 817,000 rows/s to 1,611,000 and 1,170,000. Half the rate of ready batches would leave about 310 ms for all of it, so the pieces would have to be encoded and tried while the rest is read.

## Statements

A profile of `INSERT`s of 1,000 rows put 23% of the session's parsing and binding in one method's own code: the generated rule for an
operand. Its bytecode is 8,647 bytes, and the JVM never compiles a method of over 8,000. Nodes now run with `-XX:-DontCompileHugeMethods`,
and parsing fell from 26% of the session's time to 9%. The rate did not rise beyond the noise of a busy machine. Splitting the rule would
have changed every visitor of it, and the next alternative could cross the limit again.

What was left was binding, at 65%: a statement was bound once to be described and once to run, and a prepared one again for each row of a
batch. An `INSERT` is now [bound once](pipelined-inserts.md).

## Operators

With a million keys, most operators cost less than the table under them. In a profile of a grouped sum, the operators took 5% of the nodes'
CPU time, and keeping the table 18%. The compiler took 35 to 47% in the first seconds of each new query, which is why `--rounds` exists.

`HOP` is the exception. With about one row for each key and slice, slices save nothing, and each row changes 60 results that are stored,
checkpointed and sent. We expected to find one slow step. The profile is flat: the largest part, adding to groups, is 8%. Only a design that
stores slices alone, and makes windows for each read and change, would avoid the copies, and a subscriber would still get 60 rows. It was not built.

## Nexmark

In q0 at 200,000 events/s, some 20 s after the start, the compiler still took a quarter of a node's CPU time, the hub 23% and the worker 18%. A third of the worker's samples were
cache misses in the store's dictionary of texts, which finds nothing to share in texts that never repeat. The view's own copy of each row took as much as the table's. None of this was changed.
