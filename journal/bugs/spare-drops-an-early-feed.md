# A spare's subscribers waited for its paused host

**Found by** `TakeoversTest`, once [only one runner sent each hop](../relays.md#what-real-machines-showed).

**How it showed.** A subscriber on a spare got no version until the paused owner was voted out.

**Cause.** A feed's round can end at a spare before the barrier of its epoch has been applied there. The spare dropped it, since its host passes the same round on. A paused host does not.

**Fix.** The spare keeps the round until it has the barrier.

**Test.** `TakeoversTest.aSubscriberOnASpareGetsVersionsWhileItsHostIsPaused` fails without the fix.
