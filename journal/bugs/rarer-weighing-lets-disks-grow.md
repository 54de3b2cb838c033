# Disks grow when merges are weighed less often

**How it showed.** `DiskGrowthTest.disksLevelOffWhileTheSameRowsAreReplaced` found 99,054 B of growth, where it allows 6,144. An unrelated change of timing, `63288548`, hid that for a while.

**Cause.** It came with `56e8c50a`, which weighed a slowly growing replica for merges only every 8 s or four checkpoints. Whether that let garbage build up, or only moved a large merge between the test's two periods, is not known.

**Fix.** That commit is taken out. It saved about 1 ms of CPU a second on a node of a large cluster.
