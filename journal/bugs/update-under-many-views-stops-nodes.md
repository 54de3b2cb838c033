# A large UPDATE under a dozen views runs nodes out of heap

**Found by** `CrossedLoad`, with seed 1 at ten times its rows. **It is still open, and no fix has been tried.**

**How it showed.** Twelve views read a join of 117,000 rows of 1 kB, on three heaps of 256 MB. One `UPDATE` changed every row. Two nodes ran out of heap. A second run, from a script, stopped two as well.

After the first run, one node did so again in its replay. The next start replayed only the tables. It had every row, and the `UPDATE` then went on to its end. A minute later, six of the thirteen views were live again and the rest were still being built one at a time.

**Cause.** Not known. Each of the views revises every row, and one node had been full for four seconds, under a minute before it stopped. At a tenth of the rows the same seed ends right.

**Test.** The known issue `update_under_many_views_stops_nodes`.
