# Replaces in a row stalled a healthy webhook

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** One session gave a view other columns again and again. No replace waited for the webhook, which then needed `accept_gap`.

**Cause.** The end of the old columns was reported as a stall, and a replace does not wait for a stalled sink.

**Fix.** The writer starts again with no stall, as it does when a table's columns change.

**Test.** `SinkMigrationsTest.anIdleWebhookFollowsReplacesThatComeWhileItStartsAgain`.

**Cost.** Such replaces now wait, as the manual says.
