# A large write is told a later version than the one in which it shows

**How it showed.** A checker recomputed views from the versions that its writes were told. A `COPY` of 40,000 rows on heaps of 256 MB was told 178, and reads at 177 had all its rows.
Five more such writes showed one or two versions early, and so did five on release 0.8. Reads on all nodes agreed with a subscriber, and no version had a part of a write. The manual promised the first version that holds a write.

**Cause.** `CommittedStagingTables` answers with the open epoch, once it has seen the stage's drop. The write shows in the epoch after that drop, which may have closed by then.

**What is left.** It is not fixed, and the manual now says so. A fix would answer with the end of the stage's span in `PartialVersions`, which must then be kept until the answer is logged. That was not tried.

**Test.** `large_write_is_told_a_later_version`, in the known issues.
