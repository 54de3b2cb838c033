# A large UPDATE under a dozen views runs nodes out of heap

**Found by** `CrossedLoad`, with seed 1 at ten times its rows. A CI run then showed it at the test's own size, with an `UPDATE` of 12 MB, on a busy machine.

**How it showed.** Twelve views read a join of 117,000 rows of 1 kB, on three heaps of 256 MB. One `UPDATE` changed every row. Two nodes ran out of heap. A second run, from a script, stopped two as well.

After the first run, one node did so again in its replay. The next start replayed only the tables. It had every row, and the `UPDATE` then went on to its end. A minute later, six of the thirteen views were live again and the rest were still being built one at a time.

**Cause.** A committed write's rows move in steps of 32,768 keys. A step was let in by the size of its keys and rows, but twelve views made two rows of each. Heap dumps showed 30 to 45 MB in parcels that are kept to be sent again, and as much in memtables, where both together may take 32 MB.

**Fix.** A step has only as many rows as should cause half of that, by what rows have lately caused and by the number of views. The next one is read only at a version that has the last.

**Test.** `CarelessTest.everyViewEndsRightUnderACrossedLoad` failed once without the fix, and passed in several other runs. So the evidence is in figures. Before, each node had at least two full collections at the test's size, and others waited 3.1 to 5.0 s at one and two times that size. After, none had one at that size, and others waited 1.1 and 1.2 s at one and four times the size. That is one run each, on a busy machine.

**Cost and what is left.** Large writes under many views take longer to show: the whole case took 92 s at four times the size. The heaps were still nearly full there, since the estimate knows nothing of a row's width until some have moved. So the known issue `update_under_many_views_stops_nodes` stays.
