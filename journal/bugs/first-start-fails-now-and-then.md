# A node's first start after an upgrade failed now and then

**Found by** a fixer (a model), when `UpgradesTest.oldFoldersOpenWhole` failed once on a busy machine.

**How it showed.** A node with a folder of format 5 stopped at its start, with a `ConcurrentModificationException` in `FileDisk.close`. It had changed nothing in the folder.

**Cause.** `Format5Check` reads the saved definitions on a thread of its own, which closes the files in a later task, after it has given its answer. The check closed the disk before it ended that thread, so both changed the disk's set of open files.

**Fix.** The thread ends first. A running node already stops in that order. `salvage` does not, but its thread has no task left that uses the disk.

**Test.** `Format5CheckTest` runs the check again and again. Without the fix it failed twice in two tries, after 245 and after 1,562 runs. With the fix it passed 5,000. It now makes 200 runs, to be short, and so would miss this race more often than not.

**Cost.** None.
