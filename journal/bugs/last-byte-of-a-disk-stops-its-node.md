# The last byte of a disk stops its node

**Found by** fixers (models) who read the code. Both forms were then shown on real nodes.

**How it showed.** A node stopped with exit code 70 when another program took the last byte of its disk. So did one of three that restarted with 1 MB free, after 40,000 rows of 1 kB and no checkpoint.

**Cause.** The reserve only keeps new work out. A write to a file that fails is fatal, and a replay of the log's tail writes files too.

**Fix.** **Open, and not tried.** Every writer of files would need a way to wait for room.

**Test.** `other_program_stops_node` and `full_node_cannot_restart`, which are expected to fail. With 10,000 rows and the usual checkpoints, the restart succeeded.

**Cost.** None.
