# Binding a write's name to one request

## The problem

Each shard knew a repeat by its name and the places of its rows, and by nothing else. On three nodes, with `curl` and `psql`:

| request | what happened |
|---|---|
| ids 1 to 20, then 101 to 120, under one key | "20 saved" twice, and the table had fewer than 40 rows |
| two lines, one with an unknown column, repeated once the column existed | the good line was in a keyless table twice |
| a named `UPDATE` that scans, repeated after more rows had come to match | `UPDATE 25`, then `UPDATE 55` |

## Options

Only the last was built. The others fail on a case, whatever their speed.

- **A fingerprint in each piece.** It costs no round trip. But a shard that the first write never touched has nothing to compare with, and saves its rows.
- **Log every named write on every shard, after a trial.** That is right, but a one-row write then costs a record on each shard of the cluster.
- **A fingerprint of the rows.** `now()`, `gen_random_uuid()`, an added column and a search all give an honest repeat other rows. So it must be of the request: its text,
  parameters and data, and the table's id.
- **Keep the first answer on the home shard.** A second extra round trip, and it fails in the case that matters most. If the node dies between the last piece and
  the answer's record, the repeat has no answer to read, and must count for itself.
- **The name's home shard logs the fingerprint first, and the answer is worked out again from the shards' outcomes.**

## The choice

The home shard follows from the name's hash. It keeps the first description as one more piece of the write, so checkpoints, splits and forgetting needed nothing new.
The description also has the lines that were refused, and a hash of the keys in their order. The Java client makes its own names, and skips all this.

For a repeat to count rightly, a piece of a search now keeps the hash of each row that it changed, at 8 bytes a row. A bare count would not do: after a split both
halves hold the outcome, and each must tell which rows are its own. A repeat also goes on to the end of each shard's pieces, even if it has run out of rows.

A repeat of an `INSERT ... SELECT` that finds other rows cannot finish the first try, because pieces are named by row numbers. It asks every shard for its outcome, and closes
the name where there is none. The answer is the first one, a refusal, or "in part".

A one-row `UPDATE` through psycopg, named and unnamed by turns, 1,000 of each after a warm-up, with three nodes on four cores of a busy machine. These are medians of one run:

| | unnamed | named |
|---|---|---|
| `5bce8da` | 3.4 ms | 3.4 ms |
| with the home shard | 3.2 ms | 5.1 ms |

## Traps

- A shard took any remembered piece with an earlier place as proof that later ones were not forgotten. A registration has the earliest place, but for a write of format 4 it is
  younger than the pieces. Counted as proof, it would let a forgotten piece be applied twice.
- A repeat's `RETURNING` rows are as wide as the table was at the first try. After `ADD COLUMN` they no longer fitted the statement.
- I first tested `restsOnTrial` in the simulator, with a deposed owner. Both cases failed without it, one with the wrong `23505`. Then nodes began to give up all
  that they took before they were out, and that path no longer reached it. `RetrialTest` scripts the answers instead.

## The Java client's unknown writes

A write that was given up at its deadline could still sit in some node, and land over the client's next write of its key. Waiting a fixed time would rest on clocks. So the
client reports `40003`, keeps the write's turn, and sends it on until the shards have settled it. After that no copy can change anything.
