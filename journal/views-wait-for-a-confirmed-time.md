# Views wait for a confirmed time

## The problem

The time of views could be far from the true time while the cluster ran, and reads showed no sign of it. It stood still [after fast clocks](bugs/fast-clocks-blind-views.md), and [followed a slow one](bugs/time-of-views-follows-a-slow-clock.md) when a node was down and the others had restarted.
By reading, it also stood still unnoticed while half of the nodes served no clients, and for some epochs after each outage.

## Options

The options that lost were argued, and not built.

| option | |
|---|---|
| Suspend the views whenever their time is in doubt | The first plan. One wrong clock and some restarts would end subscriptions for good, and so could a long pause. That would weaken S2, G16 and M2 |
| Have each gateway judge by its own `AgreedTime` | A restarted node would refuse reads while another keeps the right time |
| Report corrected clocks in the barriers | An agreement would outlive rolling restarts. But one jump of a monotonic clock would then count towards expiry |
| Trust the earlier bound if it is just after the logged time | So is a slow clock after a stop of the same length |
| **Log only confirmed times, and treat a time that stands still as an outage** | No rebuild, and subscribers resume |

A node logs a time only if the clocks agree, or if its count from their last agreement confirms one bound. So any gateway can tell from the log alone: a time is right if it is within 10 s of the clocks' later bound, or is behind that and still moves.
Otherwise a fresh read waits for 2 s and gets `57P03`, as in an outage. Subscribers get that once the state has lasted.

"Still moves" and "has lasted" both take 10 s and 16 epochs. A pause passes only seconds, and a cluster with short epochs only epochs. A wrong judgment costs an error that the client may retry.

Suspension stays for a time that is over a minute ahead, since only a definition can take that back, and no view may be running then.

## What is left

- With one fast clock, a node down and all others restarted, the views used to be right, and are now stale. Nothing tells that state from the one with a slow clock.
- A monotonic clock confirms the earlier bound within a minute, since it can jump. If it has also drifted by over 2 s, the time may follow a clock that is slow by less than that minute.
- If most clocks are wrong in the same way, views follow them, as any statement does.
