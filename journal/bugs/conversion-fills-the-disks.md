# The conversion of format 4 fills the disks, and then no release starts

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A cluster of format 4 that stood at its reserve was upgraded. Every node ran out of disk at every start, and the older release refused the folders.

**Cause.** The folder was marked with the new format before anybody had looked at the room. The changelog only asked for it.

**Fix.** A start refuses such a folder, unchanged, unless a third of its checkpoints and the ballast fit. Having the conversion wait for room was not tried: nothing can be dropped before it has ended.

**Test.** `ReleasedFormatTest.aFolderWithNoRoomToBeConvertedIsRefused`.

**Cost.** None. Each node judges alone, so those with room are converted while another refuses, and nodes that share a disk each count its room as theirs.
