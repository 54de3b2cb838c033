# The write of a client that has left lands over a newer one, after a short pause

**Found by** an independent tester (a model) of the limits that the docs admitted.

**How it showed.** A node was paused for 0.6 s. A client sent an `UPDATE`, closed the connection, and saved a newer value through another node. The old value then replaced it.

**Cause.** A closed connection got one more second, counted from when the node saw the close.

**Fix.** A write that could overwrite a row is not begun once the connection's input has ended, over any protocol. That is looked at again after its trial.

**Tests.** `OldCatalogTest.aWriteThatWouldOverwriteIsNotBegunOnceItsClientHasSentItsLastByte`.

**Cost.** A client that closes its own direction and waits for the answer gets `57P03` for such a write.

**Left.** A write that is already on its way to a shard can land late. One that has no trial may also be sent in the instant before the node reads the close.
