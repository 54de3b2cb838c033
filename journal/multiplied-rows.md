# Overload under a view that multiplies rows

**Problem.** `dunlin operators hopping_60 --rate 200000 --keys 1000000` ended with "version 72 is no longer kept", and once with a node that did not answer.
Each event changes 60 results. We saw the first failure in three runs of three, and never the second.

**Cause.** We guessed that the kept changes had been dropped. They had not. Logging each version showed this chain:

1. Admission counted rows of input, and learns from delays of over a second. Meanwhile single versions grew to 187 MB.
2. The subscriber was over 64 MB behind, was cut off, and resumed.
3. A resume fetched all that it lacked in one answer. That was over the limit for an answer, 512 MB here.
4. Any failure of that fetch led to asking for the net difference, which needs the old version to be readable. Its error hid the real one.

A test of the fix showed one more hole: a write on trial counted for nothing, so any number of SQL writes could be let in together.

| option | outcome |
|---|---|
| Slow the writers while a subscriber is behind. Argued | One slow client would slow everybody |
| Let a subscriber fall further behind. Argued | It moves the limit, and the resume stays broken |
| Fetch kept changes in pages, as they are read. **Chosen** | A resume now fails only if the changes are gone, or one version alone is too large |
| Work out from the plan how much it multiplies. Argued | For joins and series that depends on the data |
| Measure the bytes of changes for each row of input, and bound what the unfinished rows will cause. **Chosen** | General, and known an epoch later. The first rows under a new view still pass unmeasured |

The measure first faded with each epoch, so that it was gone after a few idle seconds, just when a burst comes. It now fades mostly with rows, and stands still during builds.

**Result.** Three runs of three were right, on 3 nodes with 2 cores and 3 GiB each, on a busy 32-core machine. The 800,000 events took 20 to 24 s, at 6,200 to 6,800 for each CPU-second.
The cost of each event is as it was: see [COPY reads bytes](copy-from-bytes.md#operators). A subscriber that stays slower than its view still loses its place in the end.
