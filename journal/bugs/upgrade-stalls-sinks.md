# The upgrade stalled sinks of views that had no snapshots

Found by an independent tester (a model) of the fixes of sinks. It was a regression.

**How it showed.** An idle sink with `snapshot = 'false'` sent nothing after the upgrade, until its gap was accepted.

**Cause.** The upgrade rebuilds every view, and such sinks had begun to stall at any gap.

**Fix.** The upgrade marks those that are not paused. The first writer accepts that gap if the old release's last report had no stall and a lag of at most 100 versions. The saved version cannot tell, since an idle sink's lags.

**Test.** `UpgradedSinksTest`, on folders of 5074c773.

**Cost.** Such a sink sends one snapshot, as it did at earlier upgrades. It missed a row that came and went during the rebuild, which [now stalls it](upgrade-skips-a-brief-row.md).
