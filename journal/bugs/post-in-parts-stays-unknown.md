# A `POST` in parts got `504` for ever

**Found by** an independent tester (a model) of the limits that the manual admits.

**How it showed.** Another client took one of its keys between its trial and its saving. The request and 20 repeats got `504`, which asks for a repeat.

**Cause.** Every `40003` was a `504`, also the one that all shards have settled.

**Fix.** That one is a `410`. A `422` would have promised that all other rows are saved and listed the refused ones, and the shards remember neither.

**Test.** `FailuresTest`.

**Cost.** None.
