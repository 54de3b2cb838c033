# The Java client refused trailing spaces

**Found by** an independent tester (a model) of the connectors and the Java client.

**How it showed.** `"a     "` got `22001` for `VARCHAR(3)` and `CHAR(3)`, where SQL cuts the spaces.

**Cause.** `JavaValues` padded short texts, and never cut long ones.

**Fix.** It cuts spaces past a `CHAR`'s length.

**Test.** `CellsTest.onlySpacesPastACharsLengthAreCut`.

**Cost.** None is known.

The same tester saw rows wait for 110 s under a deadline of 60 s, behind searches for bad rows. That is [intended](java-bad-row-fails-others.md) and tested, but the reference did not say so. It does now.

## What is left

`java_client_refuses_trailing_spaces`: a `VARCHAR` still gets `22001`, as in `5074c773`. The client cut those too for a while, which [deleted](java-delete-cuts-its-key.md) and [overwrote](old-writer-cuts-a-widened-key.md) other keys' rows, and was undone.
Only a node knows the present length. But the client orders its writes by their keys, so a node must not make one key of two. A cut by the node of other columns alone was weighed, and not built.
