-- Run by 5bce8da after its last checkpoint, so this is only in the logs of folders.zip.
INSERT INTO payments SELECT i, 1 + i % 12, i % 60, i % 100, TIMESTAMP '2027-01-04 10:00' + i * INTERVAL '13 seconds' FROM generate_series(301, 340) i;
UPDATE merchants SET tier = 7 WHERE id = 2;
DELETE FROM payments WHERE id % 31 = 0;
UPDATE visits SET page = 'start' WHERE page = 'page 0';
INSERT INTO orders VALUES (1, 6, 'paid'), (2, 4, 'lost');
DELETE FROM orders WHERE id = 3;
INSERT INTO clicks VALUES (21, NULL);
CREATE TABLE late (id INT PRIMARY KEY);
INSERT INTO late VALUES (1), (2);
CREATE MATERIALIZED VIEW late_total AS SELECT count(*) AS n, sum(amount) AS spend FROM payments JOIN late ON late.id = merchant;
CREATE USER feed PASSWORD 'only for this fixture too';
GRANT INSERT ON payments TO feed;
SET write_id = 'till:3';
UPDATE payments SET amount = amount + 1 WHERE id = 2;
