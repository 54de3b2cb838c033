# One number for rosters, attempts and fencing

## The problem

Three things can make work in flight invalid: a new roster, a restarted node whose disk may be old or empty, and a lost
message. The starting design had a mechanism for each: roster numbers with a fence on each replica, a catch-up rule for
restarted nodes, and attempts for each route with time-outs and other paths. Each pair of those can interleave, and
each interleaving needs an argument.

## What came first

The first whole version had a fixed roster and an *attempt* number. A node that restarted or lost a link raised it,
everyone followed, and all nodes replayed their whole logs. That was right and small, but one restart cost a full
replay everywhere, and a node that stayed down stopped the cluster. It is the tag `baseline`. It did show that the
attempt had to be synced before use, and that a hello had to name the process that it answered, or a wiped node could
rejoin an attempt that it had already taken part in.

## What we chose

The roster is the only number, and it names each member's process. A lost message asks for a new roster, even one with
no other change.

- **Fencing needs nothing on disk.** A running node drops other rosters' messages. A restarted node has a new process,
  so no old roster names it, whatever its disk says.
- **Protocols need no retries.** Within a roster nothing is lost, so the log, the trees and the checkpoints have no
  time-outs. There is one recovery path, and every roster change runs it, so the rarest failure uses the code that the
  commonest does.
- **The safe cut is found, not recorded.** Each owner reports the best evidence that it has: what it remembers, how far
  its log was trimmed, how far its checkpoints were compacted. The highest is safe, since nothing is trimmed before it
  is, and nobody has thrown away anything after it. We first planned to take the lowest checkpoint that the lost shards
  hold. That fails when a second node dies during recovery: a shard restored at one cut cannot send again what a shard
  restored at an earlier one needs.

The log and the checkpoints are kept apart. The log is only seconds long, so a new replica gets all of it before the
shard opens, and the log protocol never has a replica with a gap. Checkpoints are deterministic, so any copy will do,
and an old disk is short but never wrong. "Copying" then matters only for choosing owners and for deleting old copies.

## What the fault tests changed

- **Two restarted disks were trusted too soon.** With no complete replica, the rule was to hear all holders but one
  after 10 s. The chaos test rolled two disks back and kept the third replica down, and the shard opened on the old tail.
  Dropping the rule would make a power cut that kills one machine need an operator. But shards are never more than one
  epoch apart, so a rolled-back log shows against all the others. Such a shard now writes nothing until the owners have
  compared tails.
- **A node that is voted out does not know it.** It called real versions future ones, said that new views did not exist,
  and could have asked the next roster for a version that lacked saved writes. Now it says no to a client only after the
  cluster has answered it since the request began, and reads choose their version afresh under each roster.
- **A return cost more than a death.** Each few replicas that became complete made a roster, 11 to 14 in all. A node now
  reports its replicas together.

## What it costs

- One broken link makes every node change roster, which takes a vote and about two more exchanges. With hundreds of nodes
  and a poor network that may be too often. Sending again on the link, below the protocols, would be the cure.
- A lasting broken link between two grid neighbours evicts one of them. Parcels are not sent round it.
- The grid is made of the present owners, so above one hop, a failure shifts places and changes many links.

None of these three has been measured at scale.

They proved too high under 3,000 queries. [Terms](terms.md) and links that send again have since taken over two of the three jobs.
