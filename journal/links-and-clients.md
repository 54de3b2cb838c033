# Links, founding, and how a client chooses a node

Every figure is from one run, on a 32-core machine that other work kept at a load of 35 to 95. They show a direction.

## One sender for each connection

A lost message must lead to a new roster, so no loss may go unreported. The first links were one connection for each pair, dialled by
the lower id. With members coming and going, either end must be able to dial, and then two calls can cross, one must lose, and what
was written to it must be accounted for. We argued that through and did not build it.

Instead a connection carries messages one way, and only the sender makes it. A message has one possible path, and any end of that
path is the sender's to report. There are three lanes (membership; log and parcels; checkpoint files), so that neither a heartbeat nor an
acknowledgment waits behind a copy. The price is up to six connections for a pair, and TCP acknowledgments that do not ride on replies.
That cost was not measured.

The receiver sends back a count of messages, once a second while bytes arrive. That one mechanism does two jobs. An idle link whose
count is level can close with no report, where a plain close would cost a roster. And a link that is silent for five seconds with
messages unconfirmed is broken, where TCP would retry for a quarter of an hour. Pings would not catch that, since they use another lane.

## A random name for the cluster

Every founder used to compute the same first roster, with a name hashed from the addresses. Then founders that are wiped and started
again make a new cluster with the old name, and a surviving member of the old one, with its higher roster number, would take it
over. Now the founder with the lowest address draws the name, and the others take the roster from it as any joiner would. Founding
needs every founder anyway, so this adds no dependence. Tried by hand: the old member is refused, and both logs say why.

## How many shards

Shards do not split, so their number at the founding limits growth. Five nodes with 2 cores each ran for 20 s, twice, with the three
clusters of a row running at the same time. Cells are events per CPU-second.

| load | 4 shards a node | 8 | 16 |
|---|---|---|---|
| core set, 50,000 events/s | 15,700 and 17,000 | 16,300 and 17,300 | 15,000 and 15,900 |
| 500 queries, 3,000 events/s | 1,050 and 1,050 | 1,010 and 1,120 | 1,000 and 1,000 |

Eight cost nothing that we could see, and sixteen about 5%. The default is now at least 40 shards in all, rounded up to a multiple of
each node's cores. Large clusters keep two for each core, since the cost of more there is unmeasured.

## The client

The first client passed over a broken node for a second and then tried it again. That suits a dead node, which refuses at once. A paused
one accepts the connection, so a share of the writes would wait out the time-out again and again. Now a node that has failed gets only
pings until it answers one.

The first version of that had three ranks: unproven, not ready, and ready. A join, a drain and a restart of each of five nodes, at 30,000
events/s, then had 0.2 to 0.3% of its inputs refused. All the refusals that we logged came from a restarted node with no catalog yet. Each
new roster makes every node unready for a moment, and then the newcomer ranked as high as those that would hold a write and ride it out. With a
fourth rank, for nodes that have never been ready on this connection, the same run had no refusal, and a p99 freshness of 1.2 s.

Following the roster had a bug that showed only on slow cores. After a restart of the whole cluster, a node can answer a ping before it has
read its roster. The client took that empty list for the members, forgot them all, and kept calling the one address that it had been given,
which had been drained. Now only a node that is ready can make it drop a member.

The time-out fell from 10 s to 1.5 s. That could starve a large write on a slow link, whose pings wait behind it, so the node speaks up
while a frame is slow to arrive.
