# A sink stayed stalled at changes that it could never read

Found by an independent tester (a model) of the drivers and connectors, and by one of the clients for a large version.

**How it showed.** After its suspended view was built again, the sink still said that it was suspended. One large version stalled it in the same way.

**Cause.** Each new writer resumed after its bookmark, and met `55000` or `54000` there.

**Fix.** Both count as a gap, so a snapshot follows. One row is read first, so that a view which is still suspended does not cost a read of the topic.

**Test.** `SinkTest.aSinkGoesOnOnceItsSuspendedViewIsBuiltAgain`.

**Cost and what else was tried.** Consumers miss the versions in between.
