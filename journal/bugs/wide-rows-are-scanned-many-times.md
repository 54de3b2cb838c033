# A scan reads wide rows many times over

**Found by** a tester (a model) of heaps and disks.

**How it showed.** A count of 200 rows of 3.5 MB read over twenty times the table's size.

**Cause.** A scan's step takes about a megabyte, and read the current block of every run to find out that most had no row for it.

**Fix.** A run remembers where its next row lies, and is not read again before that.

**Test.** `WideScanTest`.

**Cost.** 20 bytes for each open run. Two scans of one store at once undo each other's note, and then read as before.
