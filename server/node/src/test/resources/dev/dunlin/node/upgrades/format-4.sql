-- Follows checkpointed.sql under format 4. Later releases refuse these.
CREATE TABLE checked (id INT PRIMARY KEY, name TEXT CHECK (substring(name FROM '^([a-z]+\.)*com$') IS NOT NULL))
INSERT INTO checked VALUES (1, 'shop.com')
CREATE MATERIALIZED VIEW refused AS SELECT id, '1'::interval day FROM refunds
