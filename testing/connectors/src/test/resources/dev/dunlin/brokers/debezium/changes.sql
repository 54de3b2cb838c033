-- Each line is a transaction.
SELECT add_kinds(20), add_unfit(20);
INSERT INTO nulls VALUES (2, NULL, NULL, NULL);
UPDATE toasted SET n = 1;
UPDATE toasted SET id = 20 WHERE id = 2;
UPDATE toasted SET words = reverse(words) WHERE id = 1; UPDATE toasted SET n = 2 WHERE id = 1;
DELETE FROM reborn WHERE id = 0;
DO $$ BEGIN FOR i IN 1..100 LOOP DELETE FROM reborn WHERE id = i; INSERT INTO reborn VALUES (i, 'new'); END LOOP; END $$;
TRUNCATE emptied; INSERT INTO emptied VALUES (3);
DELETE FROM by_row WHERE id = 0; UPDATE by_row SET n = 5;
DELETE FROM long_keys WHERE n = 1; UPDATE long_keys SET price = 3.5;
UPDATE wide_arrays SET n = 1;
