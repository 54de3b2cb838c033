-- A table of PostgreSQL's with many types, and their extreme values.
CREATE TYPE fit AS ENUM ('small', 'large');

CREATE TABLE kinds (id int PRIMARY KEY, price numeric(12, 2), rate numeric, made timestamp, seen timestamp(3),
  paid timestamptz, day date, took interval, opens time, closes time(3), tag uuid, extra jsonb, weight real,
  share float8, done bool, fit fit, big bigint);
CREATE FUNCTION add_kinds(first int) RETURNS void LANGUAGE sql AS $$
  INSERT INTO kinds VALUES (first, 19.99, 1.2300, '2026-03-04 10:00:05.123456', '2026-03-04 10:00:05.123',
    '2026-03-04 10:00:05.123456+02', '2026-03-04', '1 day 02:03:04.5', '10:00:05.123456', '10:00:05.123',
    'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"a": [1.10, null]}', 1.1, 0.1, true, 'large', 9223372036854775807);
  INSERT INTO kinds (id, price, rate, made, day, took, share, extra) VALUES
    (first + 1, -0.01, -1e-20, '1969-12-31 23:59:59.5', '0001-01-01', '1 year 1 month', 'NaN', 'null'),
    (first + 2, 9999999999.99, 1e40, '9999-12-31 23:59:59.999999', '9999-12-31', '-1 day +1 second', '-Infinity', '"hi"'),
    (first + 3, 0, 0, '1500-03-01 01:02:03', '1970-01-01', '0', 5e-324, '{}');
$$;
SELECT add_kinds(10);
