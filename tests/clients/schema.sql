CREATE TABLE docks (
    id int PRIMARY KEY,
    site varchar(20) NOT NULL,
    pallets int DEFAULT 0 CHECK (pallets >= 0),
    rate numeric(8, 2),
    opened_at timestamptz
);
CREATE INDEX docks_site ON docks (site);
CREATE MATERIALIZED VIEW site_load AS SELECT site, sum(pallets) AS pallets FROM docks GROUP BY site;
CREATE VIEW busy_sites AS SELECT site FROM site_load WHERE pallets > 10;
INSERT INTO docks VALUES (1, 'north', 3, 1.50, '2024-01-02 03:04:05+00'), (2, 'north', 4, NULL, NULL);
