# A cold start calls live nodes down, and dead ones up

**Found by** two independent testers (models) of the operator's tools.

**How it showed.** Three of four nodes started again, and waited for the fourth. `dunlin.nodes` showed all but the answering node as down. And for the first 12 s or more, `remove-node --force` refused a dead member as "up".

**Cause.** A node with no seat is never in touch, so it vouched only for itself. The removal went by the old roster until a proposer named the silent members. A proposer did so only after 2 s of one ballot, and those that get no quorum outbid each other sooner than that for many rounds.

**Fix.** A proposer counts those 2 s across its ballots. While members are awaited, all other voters show as up. A node that has heard no majority answers a removal with `57P03`, so the command asks again for its usual time.

**Tests.** `RestartTest.aColdStartSoonSaysWhomItWaitsForThoughProposersOutbidEachOther`, which failed without the fix, and two cases of `DeparturesTest`.

**Cost.** With no majority, `remove-node` fails after 30 s, and no longer at once.
