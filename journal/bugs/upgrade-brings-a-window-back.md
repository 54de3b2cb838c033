# The upgrade brings a window back with a part of its total

**Found by** the author of [the change that caused it](../windows-outlast-the-retention.md), by reading. No release has it.

**How it showed.** `5074c773` dropped a window once the horizon had entered it. After an upgrade, or a restore of its backup, the rebuilt view had that window again, with only the rows that were left. A sink would write that over the final total.

**Cause.** A window now stays until it has ended, and the old horizon was read by that rule. The horizon could also enter another window before the old views had been bound again.

**Fix.** A step's record names the time before which windows have left under the old rule. For an old record that is its horizon. No step is logged until the old views are bound.
An old backup has no horizon, so the restore estimates that time from the backup's date, at most the cluster's own time. The estimate hides windows and expires no row.

| option | |
|---|---|
| Move `retention_start` to the window's end | Rows within the retention would be refused for up to a window |
| Take the estimate as the horizon | A backlog would expire in one unbounded step |

**What is left.** Until the horizon moves again, a new view lacks the window in which it stands too, since it may share an old view's operators. An old backup that was taken just after its retention was made longer does not tell where the horizon stood.
It has no rows of views and no earlier retention, and only a table with a revision column has tombstones. So it looks like that of a table whose first row came in the middle of a window.
To take the oldest row for the horizon would hide that table's first window, with rows that are within the retention.

**Test.** `Format7Test.aWindowThatHasLeftStaysAway`, on folders of that release, and `BackupCasesTest.aWindowThatHasLeftStaysAwayThoughTheBackupHasNoHorizon`.

**Cost.** Eight bytes in each step's record, or sixteen for a table with no windows.
