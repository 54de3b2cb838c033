-- Dunlin and Flink both run these as they stand.

-- Every bid, unchanged.
CREATE MATERIALIZED VIEW q0 AS
SELECT auction, bidder, price, date_time, extra FROM bid;

-- Every bid, with its dollars as euros.
CREATE MATERIALIZED VIEW q1 AS
SELECT auction, bidder, 0.908 * price AS price, date_time, extra FROM bid;

-- The bids on a few auctions.
CREATE MATERIALIZED VIEW q2 AS
SELECT auction, price FROM bid WHERE auction % 123 = 0;

-- Who sells in one category, in three states.
CREATE MATERIALIZED VIEW q3 AS
SELECT a.id, p.name, p.city, p.us_state
FROM auction a JOIN person p ON p.id = a.seller
WHERE a.category = 10 AND p.us_state IN ('OR', 'ID', 'CA');

-- The average winning bid, in whole cents, of each category.
CREATE MATERIALIZED VIEW q4 AS
SELECT category, CAST(sum(winning) AS BIGINT) / count(*) AS average
FROM (SELECT a.id, a.category, max(b.price) AS winning
      FROM auction a JOIN bid b ON b.auction = a.id
      WHERE b.date_time BETWEEN a.date_time AND a.expires
      GROUP BY a.id, a.category) sales
GROUP BY category;

-- The auction with the most bids in the last 10 seconds, every 2 seconds.
CREATE MATERIALIZED VIEW q5 AS
SELECT window_start, auction, bids
FROM (SELECT *, row_number() OVER (PARTITION BY window_start, window_end ORDER BY bids DESC, auction) AS place
      FROM (SELECT auction, window_start, window_end, count(*) AS bids
            FROM TABLE(HOP(TABLE bid, DESCRIPTOR(date_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
            GROUP BY auction, window_start, window_end) counts) ranked
WHERE place <= 1;

-- The average winning bid, in whole cents, of each seller's last 10 auctions.
CREATE MATERIALIZED VIEW q6 AS
SELECT seller, CAST(sum(winning) AS BIGINT) / count(*) AS average
FROM (SELECT *, row_number() OVER (PARTITION BY seller ORDER BY expires DESC, id) AS place
      FROM (SELECT a.id, a.seller, a.expires, max(b.price) AS winning
            FROM auction a JOIN bid b ON b.auction = a.id
            WHERE b.date_time BETWEEN a.date_time AND a.expires
            GROUP BY a.id, a.seller, a.expires) sales) ranked
WHERE place <= 10
GROUP BY seller;

-- The highest bid of each 10 seconds.
CREATE MATERIALIZED VIEW q7 AS
SELECT window_start, auction, bidder, price
FROM (SELECT *, row_number() OVER (PARTITION BY window_start, window_end ORDER BY price DESC, auction, bidder) AS place
      FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(date_time), INTERVAL '10' SECOND))) ranked
WHERE place <= 1;

-- Who opened an auction in the 10 seconds in which they joined.
CREATE MATERIALIZED VIEW q8 AS
SELECT p.id, p.name, p.window_start
FROM (SELECT id, name, window_start, window_end
      FROM TABLE(TUMBLE(TABLE person, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
      GROUP BY id, name, window_start, window_end) p
JOIN (SELECT seller, window_start, window_end
      FROM TABLE(TUMBLE(TABLE auction, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
      GROUP BY seller, window_start, window_end) a
  ON a.seller = p.id AND a.window_start = p.window_start AND a.window_end = p.window_end;
