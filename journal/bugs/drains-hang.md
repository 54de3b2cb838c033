# Drains are taken that can never end

**Found by** independent testers (models) of the promises, of durability and of the operator's tools.

**How it showed.** Two drains of four nodes at once were both taken, and neither ended. A drain that would have cost the majority hung with no word of why.

**Cause.** Each was checked against the asked node's roster alone, and only for three live nodes.

**Fix.** `Placement` takes a drain only if three live nodes stay, and the command's next request is then refused. A request lapses after 5 s. One that would leave no majority is refused.

**Tests.** `PlacementTest.ofDrainsThatRaceOnlyThoseAreTakenThatCanEnd`, and `DeparturesTest`.

**Cost.** None.
