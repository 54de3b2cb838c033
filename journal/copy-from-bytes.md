# COPY reads bytes, and where the other ways in lose their time

## The problem

`COPY` of CSV should reach half the Java client's rate. It read a byte at a time through a method, and made a `String` of every cell for
the type's parser. [`dunlin interfaces`](../docs/interfaces.md) was written to see that, and all other ways beside it.

## Options for COPY

| option | outcome |
|---|---|
| A CSV library. Argued | `COPY` must tell an empty field from `""`, take its own escapes, and name lines in errors. We would still make a `String` of each cell |
| Scan to the next special byte with a table, and read the usual spelling of numbers and times straight from the bytes. **Chosen** | See below. Anything unusual falls to the full parser, so errors have one source. `PlainTextTest` holds the two against each other on mutated text |
| Parse on several threads. Argued | A quoted line break hides where a row starts, and parsing is no longer most of the wait |
| Send rows to their shards while the rest is still read. Argued | It would overlap the two halves, but a bad last line must leave nothing saved |

With 300,000 rows on a busy machine, the median of seven rounds went from 931,000 rows/s (884,000 to 975,000) to 1,095,000 (650,000 to 1,318,000), and the rows for each
CPU-second from 337,000 to 361,000. That is within the noise, and far less than we expected. A profile now has parsing at about 110 ns a row, so most of the wait is
the save, in which the shards first try all rows and then take them. That is why `COPY` keeps up with the Java client's rows, and not with its ready batches.

## Statements

A profile of `INSERT`s of 1,000 rows put 23% of the session's parsing and binding in one method's own code: the generated rule for an
operand. Its bytecode is 8,647 bytes, and the JVM never compiles a method of over 8,000. Nodes now run with `-XX:-DontCompileHugeMethods`,
and parsing fell from 26% of the session's time to 9%. The rate did not rise beyond the noise of a busy machine. Splitting the rule would
have changed every visitor of it, and the next alternative could cross the limit again.

What is left is binding, at 65%: a statement is bound once to be described and once to run, and a prepared one again for each row of a
batch. A cache of bound statements would need to follow the catalog, the time zone and `now()`. It was not built.

## Operators

With a million keys, most operators cost less than the table under them. In a profile of a grouped sum, the operators took 5% of the nodes'
CPU time, and keeping the table 18%. The compiler took 35 to 47% in the first seconds of each new query, which is why `--rounds` exists.

`HOP` is the exception. With about one row for each key and slice, slices save nothing, and each row changes 60 results that are stored,
checkpointed and sent. We expected to find one slow step. The profile is flat: the largest part, adding to groups, is 8%. Only a design that
stores slices alone, and makes windows for each read and change, would avoid the copies, and a subscriber would still get 60 rows. It was not built.
