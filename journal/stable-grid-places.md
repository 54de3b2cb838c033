# Places in the grid that survive churn

## The problem

A node's place was its index among the owners. When one failed, every later node moved down by one, and so into another
column. Above 32 nodes, a failover then had to open thousands of connections, while the cluster waited for it.

## Options

| way | |
|---|---|
| the index among the owners | Needs no state. It is in the history up to 371809f |
| the node's number | Stable, and needs no state. But numbers are never used again, so a cluster that replaces its machines gets ever sparser, and gains hops. Only argued |
| a place in the roster | Built. The roster has the radices and the node at each place, and a vote carries them only when they change |

I counted the links that one failure changes, by building both grids for each possible victim at width 32. A link is a pair of
neighbours. Nothing was timed.

| nodes | links | places | new links: mean, most | links dropped: mean, most |
|---|---|---|---|---|
| 100 | 900 | by index | 201, 289 | 210, 298 |
| 100 | 900 | kept | 9, 9 | 18, 18 |
| 1,000 | 30,724 | by index | 5,658, 8,285 | 5,713, 8,340 |
| 1,000 | 30,724 | kept | 31, 39 | 61, 69 |

The links that are dropped are the victim's own. The new ones join its stand-in to its row.

## The stand-in

It is the nearest owner in the same column, because that node already has links to all the roots which the place relays to, and a
routed message can go on from the stand-in's own place with no state. With three hops it is the nearest of those that share the most
low digits. The price is that it relays for two places until the node returns, or for more if its neighbours in the column are down too.
A parcel is never sent from a range with no owner or to a column with none, so each node works out which parcels to wait for.

## When the shape changes

A newcomer takes the lowest vacant place. If there is none, the highest radix grows by one, which moves nobody. All places are given
anew when that radix would pass the width or twice the lowest, when another number of hops fits, or when half the places are vacant.
Growing one node at a time to 1,000, that happens at 33, 73, 163, 339, 609, 801, 929 and 993 members. A failure never does it, since
the member stays.
