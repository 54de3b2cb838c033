# A view that is over its share stops before payments do

## The problem

An analyst's view with twelve regular expressions was inside every limit on views. At 160,000 payments a second it got writes refused again and again, and a rule's p99 was over 30 s.
The limits on views are absolute, so they cannot tell a view that fits at night from the same view at the peak. And 400 analysts could be granted and bounded only one by one.

## Roles

A role is a user, as in PostgreSQL. Each user's record holds all the roles that she reaches, each with the position from which she has reached it, so a check walks no graph.
That position dates her inherited grants. Without it, a new member could resume from a version that she could not read then, and one who left and joined again would keep her subscription.

Default privileges could have let an analyst pass on rows that only she reads. So her `CREATE` is refused if a default would reach somebody who may not read its inputs. Skipping that grant in silence was the other choice.

## What is suspended

| option | why not, or why |
|---|---|
| Run a role's views at a lower priority. Argued, not built | A version is whole only when every view has it, so a slow view would still hold the rules up, and its input would pile up |
| A cap in cores. Argued, not built | It would suspend views while the cluster has room, and would need a new value for each size of cluster |
| Equal shares for all owners. Argued, not built | The user who owns 3,000 rules would be over her half as soon as one analyst has one view |
| No default. Argued, not built | The first analyst could stop payments |
| **A percentage of all views' CPU, only under overload, with a narrow default. Chosen** | It needs no figure about the machine. The default takes only views that are large by themselves, and only for another owner's sake |

Administrators' views have no share by default. A bulk load is an overload, and would otherwise suspend the costliest view of every small cluster that has no users.

`Shares` is the tree of accounts, and follows from the catalog and the plan. `Overloads` times one epoch after another on each owner. Once one is late, it asks its shards for their last CPU times, and logs `OverShare`.
The log decides, so spares and replays agree. An order for a view that has been protected meanwhile does nothing.

The waits before a return were at first the coordinator's own, so each new one began again at 10 s. They are now part of the catalog's state, and the order carries its node's time of day.
To log only the count was the other choice, but a view with an hour to wait would then never return among frequent hand-overs.

## When a shard is overloaded

Lateness alone is not enough, since a paused node makes everybody late. Our first rule also wanted half a core in the shard's operators. **That never fired** in a test whose shards shared their cores, as they do on any node with several shards for a core.
The rule now is 60% of the shard's elapsed time in operators, and at least 15% of a core. A shard that waits for another fails the first, and one that is itself paused fails the second.

A build's step can make an epoch late, so builds are judged only after 2 s. We first gave a returning view that grace too. Its rebuild under the same load then made the rule's p99 2,254 ms, so it is now judged at once.

## Measured

`bench/neighbours/costly_view.py` ran twice, with three nodes on four cores of a busy machine. The load rose at once from 2,000 to 60,000 payments a second. No write was refused, and the view came back exact once the load had fallen.

| | rule's p99, ms |
|---|---|
| that load with no costly view, on new processes | 330, 197 |
| the 4 s in which it rises, and the view is suspended | 765, 1,235 |
| the next 6 s | 106, 87 |
| the 6 s in which the view is tried again, and suspended again | 726, 654 |

An earlier run at 80,000 a second refused nothing either. We have no run on more than three nodes.

One run on a quiet machine had three nodes of one core, and 160,000 a second. No write was refused. The rule's p99 was 75 ms with no costly view, 654 while the load rose, and then 92 and 212. Our time limit ended it before the view had come back.

## What is left

- A return is a trial: the view is built under whatever load there is, and suspended again if that is still too much.
- Memory and disk have no shares, and one-off queries are charged to nobody.
- The heap has [a tree of its own](memory-accounts.md), by use and not by role.
- Dumps have no protection of views, and no passwords. Backups have both.
- The simulator's general seeds have no clocks of CPU time. `OverShareTest` draws clusters and overloads with such clocks, and `SharesTest` has one overload on real nodes.

## A failing row below a group

A user who may not read a view's tables still loses her subscription when a `WHERE` fails below a group, since the group that went missing would tell [a hidden row's key](bugs/failed-condition-shows-a-hidden-key.md). We looked for a default that goes on and tells nothing, and built none.

| option | why not |
|---|---|
| Keep that group's last row for her | It would stop changing while the others go on, which tells the same key |
| Give her the group without the failing row | It tells nothing, and is right. But others are owed that group as an error, and a view has one row for each key. She would need a second plan for the view and all below it |
| Put the failing row in a group of its own, whose key is an error, for everybody | One bad payment would then fail every lookup of the view |
| Hold back all her changes until the row is corrected | She gets no alerts either way, and would no longer be sure to notice |
| Hold back only the failing rule of a union | Which rules fail tells which of their other conditions the hidden row meets. A resume could not know what she holds |

The third was later built as [an option](isolated-errors.md).
