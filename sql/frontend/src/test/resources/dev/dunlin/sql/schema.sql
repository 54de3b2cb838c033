CREATE TABLE a (id INT PRIMARY KEY, x INT, y SMALLINT NOT NULL DEFAULT 1, t TEXT, n NUMERIC(6, 2), ts TIMESTAMP);
CREATE TABLE b (id BIGINT PRIMARY KEY, x BIGINT, y INT, t VARCHAR(5) DEFAULT 'none', n NUMERIC(8, 3), flag BOOLEAN);
CREATE TABLE c (id INT, y INT, x INT, t TEXT NOT NULL, n NUMERIC, f DOUBLE PRECISION, PRIMARY KEY (id, y));
CREATE TABLE nothing (id INT PRIMARY KEY, x INT);
INSERT INTO a VALUES (1, 1, 1, 'ant', 1.50, '2027-01-04 10:00:05'), (2, 1, 2, 'bee', 2, '2027-01-04 10:07:00'), (3, 2, 2, NULL, NULL, '2027-01-04 11:00:00'), (4, NULL, 3, 'ant', -3.25, NULL), (5, 4, 1, 'Cat', 1.5, '2027-01-05 00:00:00'), (6, NULL, 3, '', 0, '2027-01-04 10:00:59'), (7, 0, 2, 'bee', 9999.99, '2027-01-04 10:14:00');
INSERT INTO b VALUES (1, 1, 1, 'ant', 1.5, true), (2, 2, NULL, 'bee', 2.125, false), (3, 2, 2, 'dog', NULL, NULL), (4, NULL, 3, NULL, 2, true), (9, 5, 3, 'ant', 0, true);
INSERT INTO c VALUES (1, 1, 1, 'ant', 1.50, 0.5), (1, 2, 1, 'ant', 1.50, '-0'), (2, 1, NULL, 'bee', 2.000, 2), (2, 2, 4, 'emu', NULL, 0.5), (3, 1, 2, 'bee', 100, NULL), (5, 3, 2, 'emu', 2.000, 4);
