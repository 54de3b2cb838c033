package dev.dunlin.connect.subscription;

import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.plan.connect.Connector;

/** The database as a subscription sees it: the shards take its writes to its own tables. */
public final class SubscriptionDatabase extends ForwardingDatabase {
  private final int subscription;

  public SubscriptionDatabase(Database inner, Connector subscription) {
    super(inner);
    this.subscription = subscription.id();
  }

  @Override
  public Caller caller() {
    return super.caller().asSubscription(subscription);
  }
}
