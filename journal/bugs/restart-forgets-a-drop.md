# A restart just after a `DROP` leaves the disks full

**Found by** a fixer (a model) who read the code behind the known issue of all nodes restarting then. One node was enough.

**How it showed.** In the simulator, a followed table filled the disks with its kept changes, and was dropped. One node of three was killed 5 s later. A minute after its return, writes still got `53100`.

**Cause.** Such a `DROP` is [weighed after ten seconds](kept-changes-fill-the-disks.md). Only the routing term remembered it, and any change of an owner ends that on all nodes.

**Fix.** Each process keeps the last epoch in which a `DROP` or a delete was pending. If a new term goes on from there, and a disk is at its reserve, its barriers announce a delete. So restarted owners hear of it too.

**Test.** `KeptChangesTest.aDropFreesThemThoughANodeRestartsJustAfterIt`, which failed without the fix.
On node processes, in one run each, the room came back about 30 s after the `DROP` with no restart, and after about 50 s with one.

**Cost.** The ten seconds start again, and the changes of the new term's first seconds go too.

## If all nodes restart

Then nobody remembered: the known issue `restart_forgets_a_drop`.

**Fix.** One wish to keep the dropped relation's changes now stays among the standing control records. A routing term that begins with such a wish weighs the `DROP` again.
After a minute with no interruption, a node that followed the relation withdraws the wish. After two, any node does. No record has a new form.

| option | why not |
|---|---|
| Let changes go at the `DROP` itself | Subscribers would lose them even where the drop frees enough |
| Let them go after any start at the reserve | A restart would then end resumes, with no delete or `DROP` |
| Take the `DROP` from the definitions that a start applies again | They do not say whether the relation was followed, and a recap drops them |
| Keep the wish for good | A restart at the reserve would end resumes for a `DROP` that was made long before, on roomy disks |

**Test.** `KeptChangesTest.aDropFreesThemThoughAllNodesRestartJustAfterIt`, which also holds that an old `DROP` ends no resume.

**Cost.** One control record from each following node, a minute after the `DROP`. A change of owners in that minute weighs the `DROP` again, by the disks' room at that time.
