# The log says that the cluster waits for its only intact node

**Found by** an independent tester (a model) of the core.

**How it showed.** A fault emptied two of three folders, which is beyond the promises. The cluster rightly stayed down. But every node logged that it waits for the intact one, which was running, and offered `remove-node --force` for one that is gone for good. That node had the only data. The emptied nodes also named `salvage`.

**Not fixed.** It was seen once, and has no script. The cause was not sought. The text is that of `Awaited.explain`.
