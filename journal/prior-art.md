# What we take and leave from earlier work

## The problem

Dunlin needs two things that come from separate lines of research: reducer trees rooted by a peer-to-peer
overlay, and streams whose past can be revised. We found no system that has both
and is also exact, so we had to know which parts of each survive the promise that every version equals a recomputation.

## What was opened

The column on the right says how much of each source was read. Anything below that goes further is our own reasoning.

| source | read |
|---|---|
| Hu, Schwan, Amur, Chen: *ELF: Efficient Lightweight Fast Stream Processing at Scale*, USENIX ATC 2014, and the abstract of Hu's dissertation | abstracts |
| Yalagandula, Dahlin: *A Scalable Distributed Information Management System*, SIGCOMM 2004 | abstract and opening |
| Castro, Druschel, Kermarrec, Rowstron: *Scribe*, IEEE JSAC 20(8), 2002 | abstract and opening |
| Rowstron, Druschel: *Pastry*, 2001 | abstract and opening, and a summary of its routing |
| Abadi and others: *The Design of the Borealis Stream Processing Engine*, CIDR 2005 | abstract and opening |
| Maskey, Cherniack: *Replay-based approaches to revision processing in stream query engines*, SSPS 2008 | abstract |
| Barga, Goldstein, Ali, Hong: *Consistent Streaming Through Time* (CEDR) | abstract, and the first slides of its talk |
| differential dataflow: README, the book's chapter on arrangements, and `operators/join.rs` | those pages, and the join's work budget |
| Budiu, McSherry, Ryzhyk, Tannen: *DBSP*, arXiv 2203.16684 | abstract and opening |

## Trees on an overlay

| system | its idea | we take | we leave |
|---|---|---|---|
| Pastry | Route to a key by fixing one digit of the node's id at each hop | Digit routing. It gives each node a few links, and makes the paths into any one node a tree for free | Random 128-bit ids and each node's private routing table. With them, no node can know that it has heard from everyone. Our places are dense, and come from one agreed roster |
| Scribe | Many trees on one overlay, one for each group, which spreads the load of being a root or a relay | One set of links for all trees | Best-effort delivery, which its authors state. A tree that is kept as parent and child state, and repaired, can lose or repeat what was in flight |
| SDIMS | An aggregation tree for each attribute, from the same routing. After a change it aggregates again, lazily or on demand | A root chosen by the key's hash, and folding at every hop. Also its remedy: compute again rather than repair | Aggregates that live in the inner nodes, and are wrong until they have been aggregated again. Our relays keep nothing past the epoch |
| ELF | Mini-batches are reduced locally and then flushed up shared reducer trees. Each job has its own master, at its tree's root | Batches, a local reduction before the first hop, and trees shared between jobs | A master for each job. One root for a query is a hot spot, and the job depends on that node. We root by key, and a query change is a logged input |

None of these offers what a payment total needs: to know that a root has each input exactly once. So a parcel here is
named by the sources that it covers, and a root applies an epoch only on an exact cover. See
[parcel-names.md](parcel-names.md).

## Revisions

| system | its idea | we take | we leave |
|---|---|---|---|
| Borealis | Revision records amend earlier tuples, and lead to revised outputs. Operators answer them by replaying archived input | Insert, delete and replace as what users send and get | Replay. Its own authors' experiments found that it did not scale. A chargeback that is hours late must not cost its window's rows |
| CEDR | Time belongs to the data, not to the server. Retractions correct earlier output, and there are several levels of consistency | Event time is a column, so overload or delay never changes an answer | The choice of levels. We have one: answer at once for a prefix, and revise. Nothing waits for a watermark |
| differential dataflow | Collections are streams of (data, time, difference). An index is built once and shared, also by later queries. A join spends a budget and then yields | Shared indexes, and fan-out in bounded slices | Loops, and the richer times that they need. A single number for an epoch keeps progress down to one cover for each route |
| DBSP | Any relational query has an incremental form, over streams of weighted sets | The algebra. Weights add in any order, which is what lets any relay fold, or not, with the same result at the root | Recursion |

## What joining the two decided

- **Only what can be subtracted may be folded.** The trees in these papers fold `max` on the way up. Under deletion
  that is wrong: the root would need the runner-up, which a relay threw away. `min`, `max` and `DISTINCT` travel as
  (value, weight).
- **A replace is a delete and an insert in one epoch.** As a third kind of tuple it would need a rule in every
  operator, and its halves go to different roots whenever a key changes. It becomes one `replace` again only at the
  subscriber's node, after all shards' changes have met.
- **A relay needs no plan.** A section says which columns are its key and how many trailing columns are sums. So a
  relay cannot disagree with a leaf about a query's version.
