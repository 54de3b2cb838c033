# An answer of S3 that breaks off passes for an empty file

**Found by** `IncrementalBackupTest`, once, on a crowded machine. Its relay cuts every second connection after 30,000 bytes.

**How it showed.** A prune said that a sound backup was damaged, since its manifest did not match its checksum. No data was lost.

**Cause.** The cut fell among an answer's headers. The JDK's HTTP client takes that for the end of the headers, and for a body with no bytes. A list that broke off within its body was not tried again either, and ended the command with a Java exception. 0.8 has the same client.

**Fix.** A successful read must say how long it is, or be chunked. Otherwise it is tried again, as is a list that breaks off.

**Test.** `S3CutAnswersTest` cuts the answers to a read and to a list after every third byte. It failed without each half of the fix.
