# Deciding rosters, and noticing failures

Roster n + 1 is one instance of Paxos among all the members of roster n. The hard parts were disks that lie, who should
propose when nobody leads, and whom to blame. All numbers here are from the module's seeded harness, in simulated time,
with messages of 1 to 2 ms and syncs of 1 to 3 ms. They show the protocol's waits, not a machine's speed.

## A restarted node's vote

The starting design had a restarted node copy the highest promise and vote of a majority of the others, and then vote as
usual. I did not build that, for two reasons that are only argued.

- It is unsafe. Of five nodes, A answers proposer P, loses its disk, and copies from B, C and D, which P has not reached
  yet. P then reaches B and counts P, A and B, while the new A is free to help C and D to another value. Mending that
  takes a further round, or lists of known restarts in every message.
- On a cold start every node asks every other, which is the full mesh that 800 nodes cannot afford.

The doubt is counted in the quorum instead (`Quorum`). Each answer says how good the acceptor's memory is, and in both
phases the absent members plus the forgetful ones must be fewer than a majority. So a restarted node's answer counts only
beside those of a majority of the others, from the same ballot. There is no recovery protocol at all.

A process is *sure* once a roster has named it: that roster was decided after it started, so no earlier process of the
node can have voted on a later one. The usual restart therefore needs nothing. The others name the new process, and it
is a full voter from then on. Ballots hold the process number, so a forgotten ballot is never used again.

| who has answered | the proposer |
|---|---|
| enough even if every restarted node has forgotten, or everyone | goes on at once |
| enough if only the blank disks have forgotten, or any one disk | waits until nobody new has come for 2 s (5 s at the founding), and marks the absent down |
| fewer | keeps asking |

The price: a cold start needs all of 3 nodes, 3 of 4, 4 of 5, or 6 of 9. The limit: a roster can be decided twice if two
of its voters forget it together, other than by both being wiped, while all that remember stay away past that wait. It
can also be if a majority is wiped. When every member answers, the cluster goes on even then, since there is nobody else
to ask. Founders that are nearly all wiped, and restarted together with their founding list, can found the cluster anew
before its other members call them.

A torn end of the roster file cannot be told from a flipped bit there. Both leave what an old copy would hold, and are
treated as one. Counting them as blank would let a power cut in mid-vote, with one node that never returns, block a cold start.

So is a disk whose roster is from before its node joined. We first counted that as blank, and the simulator found a cluster of six that
stood still for good: two newcomers had lost power just before they stored their seats, beside one wiped node and one destroyed.

A late message of a dead process cannot displace the living one. A request to be named counts only under the roster in
which it was made, and the earlier process never saw the roster that names the later.

## Who proposes

Each node sends one *petition*, with all that it wants, to the first three members in a hashed order, skipping those that
it accuses. The first acts at once, and the others after 150 and 300 ms unless they have seen a ballot. If none acts or
answers, petitioners move on to the next three, so no fixed few are needed. Promises carry petitions too, and the roster
is drafted only after the first phase, from fresh facts. Votes carry the difference between two rosters, not a whole one.
A proposer that only repeats itself holds nobody back, since it may be cut off from the majority.

## Whom to blame

Five observers ping each node four times a second. With up to nine nodes, all do. One end of every other link that
carries data pings it once a second. I chose round trips over one-way heartbeats, at twice the messages: they find a
one-way link from either end, and the two ends need not agree on a roster.

- Two observers make a verdict, after 0.9 s of silence, or a break and two refused probes. Silence is measured in the
  observer's waking time, so its own pause accuses nobody.
- The most accused node goes first, and its own accusations go with it. A deaf node accuses everyone.
- Observers warn at 0.5 s. A verdict waits up to 300 ms while there are warnings about others, so a lone failure waits
  for nothing, and failures that come together make one roster.
- A link that is bad for 2.5 s, or breaks about nine times in quick succession, loses one end. A single break only renews the roster.
- When a split with no majority heals, everyone accuses everyone for a moment. A proposer that was held up therefore
  listens for 700 ms more.
- An evicted node returns after 0.5 s, doubling to 8 s, and waits eight times as long while one of its old links is bad.

Pongs carry the age of the sender's news of each member, so a node knows whether it is in touch with a majority without
pinging one.

| nodes | runs | `kill -9`: median, worst | pause | 3 paused at once (40 of 800) | idle messages sent by a node each second |
|---|---|---|---|---|---|
| 3 | 200 | 140, 170 ms | 1,070, 1,170 ms | | 16 |
| 9 | 200 | 130, 150 ms | 1,030, 1,150 ms | 1,045, 1,150 ms | 64 |
| 60 | 200 | 125, 135 ms | 1,005, 1,160 ms | 1,025, 1,165 ms | 53 |
| 800 | 6 | 125, 130 ms | 995, 1,120 ms | 1,150, 1,155 ms | 60 |

Times run from the fault until every other node has adopted a roster without the victims. Each run took one roster.
The harness has a grid width of 4, so a real cluster of 800 has more partners, and sends some 40 more messages a second (an estimate).

Votes then went straight from the proposer to each member. Large clusters now [relay them, and wait longer](large-clusters.md).

## Can the checks fail?

`FaultsTest` passed 6,240 storms at 3 to 60 nodes (`-Dmembership.scale=30`). Three planted bugs each gave two rosters with one number:

| bug | caught by |
|---|---|
| trust a restarted node's disk | only the scripted case in `RestartTest`. The 208 default storms missed it |
| ignore earlier votes | the storms, and two scripted cases |
| accept a ballot below the promise | the storms |

## A removal that only one node knows of

One seed in 7,200 stalled for good. A cluster of four had one node destroyed and removed. The proposer adopted the roster of three,
which counted as done, and was destroyed a millisecond later. The other two had voted for that roster, but as two of four they could
decide nothing, not even that it had been chosen. A drain had the same gap.

| way | |
|---|---|
| let the survivors recover the decision | Two equal votes of four do meet every majority. But not once a voter may have forgotten, and not when several members go at once. Only argued |
| have each member confirm to the proposer, which then tells all | A third phase, and another way out for when the proposer dies in it. Only argued |
| decide one more roster before acting | Built. A vote on the next roster is stored with the roster that it follows, so a decision proves that a majority has it. There is no new message |

A roster that drops a member is marked *interim*, on disk and when it is passed on. Membership works under it, and the rest of the node
never sees it. The node that leaves stays until it learns of a later one. The price is the 200 ms gap between renewals, once for each
removal. `FaultCasesTest` scripts both cases, and both failed before.
