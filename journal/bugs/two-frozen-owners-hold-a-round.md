# Two owners that froze together held a round up

**Found by** reading the asks, after a frozen machine with three owners had stopped all results.

**How it showed.** In a test of the trees, two owners reach each other and their own spares, and nobody else. The round never ends at the other shards.

**Cause.** A spare that sees its owner's copy of a hop takes the hop as sent. The spares of the second owner so lacked the first one's part, and could not relay. They were asked for their hop, but only owners took an early ask as a reason to go on gathering.

**Fix.** Any runner that is asked for a hop asks for what it lacks of it, and sends it as soon as it has it.

**Test.** `RacingTest.sparesResendForTwoOwnersThatHaveReachedOnlyEachOtherAndTheirOwnSpares`.
