# The baseline

The tag `baseline` is commit `2d14ecd78e3a06dc619e125e8687d5930a0a67fb`: the first version that ran the whole Tollgate
workload on separate processes with checked answers. Later versions are measured against it, with the same `dunlin bench`
command line. Its Java is that of `88b848f`, where its figures were taken. They are in its own `docs/performance.md`:

```sh
git show 2d14ecd:docs/performance.md
```

When comparing, remember what it leaves out. It has a fixed roster and writes no checkpoints, so it pays only for three
synced copies of the log, and any restart replays everything.
