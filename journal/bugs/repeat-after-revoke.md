# The repeat of a saved write gets `42501` after a `REVOKE`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A named `INSERT` was saved, and its user lost the privilege. The repeat got `42501`, which reads as if nothing were saved. The rows stay right.

**Cause.** Privileges are checked before the name is looked at.

**Fix.** Open, and not tried. The first answer could hold rows, which a revoke must withhold, so the answer would be `40003`. That takes a logged claim for a user who may write nothing, in SQL, `COPY`, HTTP and the Java client's protocol.

**Test.** The known issue `repeat_after_revoke`.
