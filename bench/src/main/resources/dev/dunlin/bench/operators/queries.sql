-- A large answer is sampled by its first column, which must be a whole number that is not NULL.

-- The cost of the tables, with almost nothing to give out.
CREATE MATERIALIZED VIEW filtered AS
SELECT id, cents FROM trips WHERE cents < 110;

CREATE MATERIALIZED VIEW projected AS
SELECT id, upper(plate) || '/' || district AS label, cents * 3 / 2 AS peak FROM trips;

CREATE MATERIALIZED VIEW inner_join AS
SELECT t.id, t.cents, r.tier FROM trips t JOIN riders r ON r.id = t.rider;

CREATE MATERIALIZED VIEW left_join AS
SELECT t.id, t.cents, r.tier FROM trips t LEFT JOIN riders r ON r.id = t.rider;

CREATE MATERIALIZED VIEW full_join AS
SELECT coalesce(t.id, g.trip) AS trip, t.cents, g.stars FROM trips t FULL JOIN ratings g ON g.trip = t.id;

CREATE MATERIALIZED VIEW semi_join AS
SELECT id, cents FROM trips t WHERE EXISTS (SELECT 1 FROM ratings g WHERE g.rider = t.rider);

CREATE MATERIALIZED VIEW anti_join AS
SELECT id, cents FROM trips t WHERE NOT EXISTS (SELECT 1 FROM ratings g WHERE g.trip = t.id);

CREATE MATERIALIZED VIEW not_in AS
SELECT id, cents FROM trips WHERE id NOT IN (SELECT trip FROM ratings);

CREATE MATERIALIZED VIEW band_join AS
SELECT t.id, g.stars FROM trips t JOIN ratings g
  ON g.rider = t.rider AND g.date_time BETWEEN t.date_time AND t.date_time + INTERVAL '1' SECOND;

CREATE MATERIALIZED VIEW sums AS
SELECT rider, count(*) AS trips, sum(cents) AS cents FROM trips GROUP BY rider;

CREATE MATERIALIZED VIEW extremes AS
SELECT rider, min(cents) AS low, max(cents) AS high FROM trips GROUP BY rider;

CREATE MATERIALIZED VIEW count_distinct AS
SELECT rider, count(DISTINCT plate) AS cars FROM trips GROUP BY rider;

CREATE MATERIALIZED VIEW median AS
SELECT rider, percentile_disc(0.5) WITHIN GROUP (ORDER BY cents) AS cents FROM trips GROUP BY rider;

CREATE MATERIALIZED VIEW distinct_rows AS
SELECT DISTINCT rider, district FROM trips;

CREATE MATERIALIZED VIEW union_rows AS
SELECT rider FROM trips UNION SELECT rider FROM ratings;

CREATE MATERIALIZED VIEW intersect_rows AS
SELECT rider FROM trips INTERSECT SELECT rider FROM ratings;

CREATE MATERIALIZED VIEW except_all AS
SELECT id FROM trips EXCEPT ALL SELECT trip FROM ratings;

CREATE MATERIALIZED VIEW top_overall AS
SELECT id, cents FROM trips ORDER BY cents DESC, id LIMIT 100;

CREATE MATERIALIZED VIEW top_by_key AS
SELECT id, cents
FROM (SELECT *, row_number() OVER (PARTITION BY rider ORDER BY cents DESC, id) AS place FROM trips) ranked
WHERE place <= 3;

CREATE MATERIALIZED VIEW tumbling AS
SELECT rider, window_start, sum(cents) AS cents
FROM TABLE(TUMBLE(TABLE trips, DESCRIPTOR(date_time), INTERVAL '60' SECOND)) GROUP BY 1, 2;

CREATE MATERIALIZED VIEW hopping_5 AS
SELECT rider, window_start, sum(cents) AS cents
FROM TABLE(HOP(TABLE trips, DESCRIPTOR(date_time), INTERVAL '60' SECOND, INTERVAL '300' SECOND)) GROUP BY 1, 2;

CREATE MATERIALIZED VIEW hopping_60 AS
SELECT rider, window_start, sum(cents) AS cents
FROM TABLE(HOP(TABLE trips, DESCRIPTOR(date_time), INTERVAL '60' SECOND, INTERVAL '3600' SECOND)) GROUP BY 1, 2;

CREATE MATERIALIZED VIEW sessions AS
SELECT rider, window_start, window_end, sum(cents) AS cents
FROM TABLE(SESSION(TABLE trips PARTITION BY rider, DESCRIPTOR(date_time), INTERVAL '30' SECOND)) GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW previous_row AS
SELECT id, lag(cents) OVER (PARTITION BY rider ORDER BY date_time, id) AS cents FROM trips;

CREATE MATERIALIZED VIEW running_sum AS
SELECT id, sum(cents) OVER (PARTITION BY rider ORDER BY date_time, id) AS cents FROM trips;

CREATE MATERIALIZED VIEW trailing_sum AS
SELECT id, sum(cents) OVER (PARTITION BY rider ORDER BY date_time RANGE INTERVAL '10' MINUTE PRECEDING) AS cents
FROM trips;
