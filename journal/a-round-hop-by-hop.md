# A round, hop by hop

## The question

On [800 real nodes](where-the-time-goes.md#what-stands-in-the-way-of-800-nodes), each of an epoch's five rounds took 130 to 190 ms, at a median round trip of 10 ms. Which messages does a result wait for, and where does their time go?

## The trace

In one epoch of 11, each runner and link notes its steps in a flight recording. `critical_path.py` begins at a delivery, finds the message that completed its cover, goes to that message's sender, and so on back to the close.

| part of a hop | from, to |
|---|---|
| close | the epoch's first close anywhere, to this shard's |
| commit | that, to the runner's part of the first round |
| worker | the last rows that it needed, to its part of the next round |
| hedge | a spare's wait for its owner |
| packer's queue, pack, loop's queue | to the thread that folds and encodes, its work, and back to the event loop |
| link | the rest of the loop's turn, compression, and the links that are written first |
| wire | TLS, both kernels and both tunnels, by clocks that are good to about 3 ms |
| socket | from the last data that the receiver's kernel got, to the read |
| take, decode | the receiver's work on the message, and on the whole delivery |
