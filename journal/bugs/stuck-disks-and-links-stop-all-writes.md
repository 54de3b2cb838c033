# A stuck disk or link stops all writes, and nobody is voted out

**Found by** two independent testers (models), of the promises and of the core under faults.

**How it showed.** A link that lost large packets, a stalled link for checkpoints, a hung disk under `checkpoints/`, or two hung disks of five: each stopped writes for as long as it lasted.

**Cause.** Pings tested less than the work needs. Only the log's disk was watched. Two ailing nodes of five were taken for load, with no time limit.

**Fix.** One ping a second, and its pong, is 10 kB long. Both ends count a link that is given up for silence, and three in a minute cost one end its seat for two minutes, doubling up to 32.
`Health` probes the keeper and its disk. After 15 s with no answer a node is *stuck*, and goes however many others ail, while a majority and three nodes remain.

**Wrong guess.** Each pair of nodes first complained 2.5 s after its own third stall, so that the faulty node's other links would be known by then. But those were delayed as much, and the first pair was judged alone.
A node now names all its stalling peers at once.

**Tests.** `HiddenFaultsTest`, and `DiskFaultsTest` in the simulator.

**Cost.** 20 kB a second for each watched link. A stall of all disks may evict a minority for a while.

**Ruled out.** `Evidence.ailing` asks only that three nodes remain, so it seemed that stuck nodes could cost the majority. `Evidence.facts` caps all evictions, and `HiddenFaultsTest.stuckNodesGoOnlyWhileAMajorityStays` passed with no change.
