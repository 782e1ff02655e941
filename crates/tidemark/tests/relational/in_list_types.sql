CREATE TABLE fees (id int PRIMARY KEY, fee real, day date, due timestamp);
INSERT INTO fees VALUES (1, 0.3, '2024-07-01', '2020-01-01'), (2, 2, '2024-07-02', '2024-07-02');
-- views: on
SELECT id, fee IN (0.3, 0.7, id), fee NOT IN (id, 0.3, 0.7), fee IN (0.3, id) FROM fees;
SELECT id, fee IN (0.3, (SELECT min(id) FROM fees)), fee IN (0.3, (SELECT o.id)) FROM fees o;
SELECT id, day IN ('2024-07-01 10:00', timestamp '2024-07-05', due) FROM fees;
SELECT id, (SELECT count(*) FROM fees i WHERE i.fee IN (0.3, o.id)) FROM fees o;
SELECT fee IN (0.3, count(*)), fee IN (0.3, max(id)) FROM fees GROUP BY fee;
SELECT id, x FROM fees, unnest(ARRAY[fee IN (0.3, id)]) x;
INSERT INTO fees VALUES (3, 0.7, NULL, NULL);
