# Tiers and suites of tests

The whole of `./dunlin test` took about 15 minutes, and there was nothing shorter.

## Where the time went

One run of `8a6c6b5f` on 32 cores, while other work shared the machine:

| step | seconds | what bounded it |
|---|---|---|
| linters and compiling | 116 | |
| then whole nodes | 656 | 1,285 s of classes, on two forks |
| beside it, the simulator | 553 | 990 s of classes on three forks, at the lowest priority. `SimulationTest` alone takes 333 |
| beside it, the rest | 555 | One class at a time. The connectors' 205 s waited for the tests of every module below them |

## What changed

- The modules with real nodes and the simulator get four forks on 32 cores, and the other modules three. Small machines still get one.
- The connectors and the package are a suite of their own, which starts at once.
- On under 16 cores the suites take turns, since tests of real nodes have deadlines.
- `--quick` runs three of the suites without the linters and the slow classes.

On 4 cores, with one fork and in turn, the quick suites took 266, 259 and 100 s, and the whole command 649 s. That run left out the few quick classes of `cli`.

## How to name the slow classes

| option | |
|---|---|
| One list, `testing/slow-tests.txt` | Chosen. Surefire reads it as it is, and the whole tier can be seen in one place |
| A tag on each class | It follows a rename, but spreads the tier over 40 files |
| A list of the quick ones | A new test would be left out unnoticed. With this list it is only slow, which gets noticed |

## A fifth suite, for the tests in Python

The whole run had grown to 23 minutes, and ran 10 of the 56 cases in `testing/known-issues/fixed/`. Its longest chain was a row of steps that each waited for the last: the linters, the compiler, the four suites, a second compile, the launcher's build, the known issues, and the Python client.

- The launcher is built while the tools are fetched, and the linters run beside the compiler.
- The Python tests are a suite beside the others, with a quarter of the cores. The Java suites with real nodes keep to the other three quarters.
- The simulator still takes any idle core, at the lowest priority. It needs the most CPU of all suites, so a fixed part would make it the longest.
- A test under `fixed/` runs unless it is marked `race` or `heavy`, so that none is forgotten. Controls do not run, since they only show what triggered the bug.

All 56 cases took 19 minutes on four cores, four at a time, beside other work. Three failed:

| test | cause | change |
|---|---|---|
| `first_snapshot_of_a_tree_is_refused` | Stale. Its trigger changed a column of the relation, which now stalls a sink by design | The trigger sets a column that only PostgreSQL has |
| `upgrade_keeps_a_window_away` | Stale. A restore now pauses expiry, and the test waited for a horizon | It restores with `--expire` |
| `killed_within_a_transaction` | Kafka Connect had not started again within the test's 55 s | The 55 s count from when Kafka has the transaction |

`debezium_source_crawls_once_it_goes_on_alone` asserts a speed, so its two cases stay out.

A second run of all had one failure. In `family_under_faults`, the sources read a sixth as fast as the test wrote, and had not caught up 90 s after the last write. No version was torn. That is an assertion of speed too, so it stays out.

### The first whole run

It shared the machine with other work, at a load of 150 to 250 on 32 cores, so its times are too long. The launcher took 32 s, the linters 30 s and the compiler 237 s. The longest chain is now the classes of `server/node` (4,467 s, on four forks), and after them those of `server/cli`.
A suite of their own for the latter would shorten it, but crowd the real nodes more. That was not tried.

Six of 58 Python tests failed:

| test | cause | change |
|---|---|---|
| `family_joins_a_busy_topic` | Its sources did not catch up in 90 s | It stays out |
| `transaction_timeout_stops_the_copy`, and both of `refused_debezium_sources_stall` | Time-outs, just as most workers went on together after minutes behind the one lock for building releases | Releases are built beside the compiler, and each has its own lock |
| `upgrade_forgets_a_named_definition` | Not known. The replaced view had no more query versions than another. The replace may have taken the place of its rebuild, which three more runs did not show | It counts the versions with the new text, and now checks the rows too |
| `old_commits_repeat_returns_other_columns` | Not known. A node ended just after it got ready, and logged nothing | The rig now prints exit codes |

### A failure that was no flake

`LatenessTest` failed once in a whole run, at `26df372a1`, and passed later. That looked as if the simulator were not deterministic.
At that commit the case fails in six runs of six, in three JVMs, each with a longest wait of 195 ms and the same last microsecond. At a later one, four runs all gave 81 ms. So the code had changed between the two whole runs, and nothing else. Nine seeds with guests, three of them with takeovers, also had the same fingerprints in two JVMs.

The meters' clock was left alone. It is already a parameter, `MeterHost`, which reads 0 in the simulator. `CarelessTest` uses the real one, since that is what it tests.

### Six that are not shown to be steady

A second whole run, at a load of up to 360, failed eight Python cases. These files had joined CI that day, and failed in one run or both, so they are marked `race` and stay out until each has a diagnosis.

| test | how it failed |
|---|---|
| `upgrade_forgets_a_named_definition` | In both runs. The second time the repeated replace had no answer in 90 s |
| `first_snapshot_of_a_tree_stalls` | The sink stalled on a foreign key, which is the bug that it tests |
| `avro_sink_outgrows_its_schema` | It read no record |
| `killed_within_a_transaction` | A source already existed, as after a repeated statement |
| `family_is_crowded` | A source could not check its database |
| `old_commits_repeat_returns_other_columns` | See above |

Two older ones stay in. `connectors_resume_over_the_upgrade` could not reach Kafka once, and the copy of `transaction_timeout_stops_the_copy` had not ended in time in both runs.
All six passed once afterwards, alone on a quiet machine. A whole run with no other work took 20 minutes.

### Their causes

They were run again on four cores beside 28 busy loops, four at a time. Only `family_is_crowded` failed. The logs of the earlier failures are gone, so the other causes come from their messages and the code.

| test | cause | change | in CI |
|---|---|---|---|
| `first_snapshot_of_a_tree_stalls` | The product. Its first try always failed, and the next waited nine times as long as that had taken | [Fixed](bugs/first-snapshot-of-a-tree-stalls.md). The test now fails at any stall | yes |
| `killed_within_a_transaction` | The rig repeated a `CREATE SOURCE` that was in doubt, and met its own source | It says `IF NOT EXISTS`. Any definition of a set-up may now meet its own first try | yes |
| `upgrade_forgets_a_named_definition` | Its repeat waits for several builds of 200 steps, and the 90 s asserted their speed. Under those loops the test takes 279 s | It waits 480 s | yes |
| `family_is_crowded` | The statement's check gives PostgreSQL 5 s to connect. Past that, the test gives six sources 60 s to catch up, and under those loops they were half done | The set-up repeats the statement. The 60 s assert a speed | no |
| `avro_sink_outgrows_its_schema` | Not known. It gives a new broker and its sink 60 s for the first record | none | no |
| `old_commits_repeat_returns_other_columns` | Not known. A node that ends with no word was probably killed from outside | none | no |

That showed two more faults. At any error of `CREATE SOURCE`, the set-up made the source again with `unchecked = 'transactions'`, which is the very check that five tests are about. That was for release 0.7, and is gone.
And a source whose comparison of rows met an outage of its own cluster advised granting `SELECT` in PostgreSQL. It now says that it tries again.
