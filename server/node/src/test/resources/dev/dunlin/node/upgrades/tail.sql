-- Its effects are only in the folders' logs.
INSERT INTO refunds VALUES (4, 2, 5)
DELETE FROM payments WHERE id % 11 = 0
UPDATE payments SET amount = amount + 1 WHERE merchant = 2
ALTER TABLE refunds ADD COLUMN reason TEXT DEFAULT 'none'
!CREATE TABLE hosts (id INT)
CREATE TABLE late (id INT PRIMARY KEY)
INSERT INTO late VALUES (1), (2)

-- The releases give these other meanings. One that starts with ? may fail.
?UPDATE hosts SET n = n + 100, part = substring(name FROM '^([a-z]+\.)*com$') WHERE id = 1
UPDATE hosts SET seen = name::timestamptz WHERE id = 2
UPDATE hosts SET n = n + 1 WHERE id = 3 AND name !~ '\s'
