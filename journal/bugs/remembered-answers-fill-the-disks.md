# Remembered answers fill the disks, and a `DROP` does not free them

**Found by** an independent tester (a model) of full disks.

**How it showed.** 77 named `UPDATE ... RETURNING *` of a table of 1 MB took disks of 120 MB to their reserve. After the table was dropped, every `INSERT` still got `53100`.

**Cause.** A shard keeps the returned rows of each named piece for its repeats, and forgets them by age alone.

**Open.** No fix was built. These were considered:

| option | verdict |
|---|---|
| Forget early at the reserve | Every named write would lose its first answer in any full disk, just when its client needs it |
| Cut the rows out of the answers of dropped tables | Right, but a stored outcome does not name its table. It needs a new record, and a logged sweep that both halves of a shard replay alike |

**Test.** The known issue `answers_fill_disk`.
