# A restore said that a paused sink goes on

**What happened.** After a restore, the command reported a Kafka sink as "records a gap in its history, and goes on". The sink was rightly paused, but the operator was not told how to start it. No release had this.

**Cause.** The report took any sink that was not paused for a history. It reads the backup's connectors, which are as they were before the restore paused them.

**Fix.** It asks whether the sink has a history. `RestoredConnectorsTest` found it.
