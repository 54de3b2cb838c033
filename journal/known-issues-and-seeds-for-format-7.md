# The known issues and new seeds under format 7

## A whole run of the known issues

The 45 tests took 15 minutes on four cores. 37 failed as expected, three that rest on a race passed, and so did the check of the list. The others were run again:

| test | what was found |
|---|---|
| `old_check_keeps_its_meaning` | [A new bug](bugs/upgrade-breaks-a-check-with-substring.md), which is fixed |
| `hot_self_join_is_not_rebuilt`, `starting_node_is_voted_out` | Each passed once and failed once. They now have the mark `race` |
| `careless_view_holds_up_others` | The other client's read timed out. That now counts as its wait |

`removed_node_stops_a_restore` failed for another reason than its own, since copied folders now need `accept-copy`. It now accepts them first.

## Seeds

510 seeds ran, in rows of 30 from 300,000,100, 300,000,200 and so on. Thousands were planned.

| options | seeds | failed |
|---|---|---|
| `--guests` | 90 | 0 |
| each of `--windows`, `--timed`, `--expiring`, `--staging`, `--streaming` and `--streaming --guests` | 60 | 0 |
| `--banking --guests` | 60 | 1 |

Seed 300000729 broke `ONE_FAILURE_IS_RIDDEN_OUT`. Its outage slowed the disk of a guest that holds no replica. The check waits for that node to be voted out, which never happened, and no node logged any trouble.
Most likely such a node uses no disk, and the check asks too much. That is not confirmed, and the check is unchanged.
