-- Follows checkpointed.sql under format 5, or the upgrade to it.
ALTER TABLE orders SET (timezone = 'Asia/Tokyo')
CREATE MATERIALIZED VIEW later AS SELECT merchant, max(amount) FROM refunds GROUP BY 1
