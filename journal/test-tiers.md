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
