"""asyncpg with its pool against the database of schema.sql. The argument is its URL."""

import asyncio
import decimal
import sys

import asyncpg


async def check_read_transaction(pool):
    sql = "SELECT pallets, mz_now() FROM site_load WHERE site = ANY($1)"
    async with pool.acquire() as reader, reader.transaction(isolation="repeatable_read", readonly=True):
        before = await reader.fetchrow(sql, ["north"])
        await pool.execute("UPDATE docks SET pallets = pallets + $1 WHERE id = ANY($2::int[])", 1, [1, 2])
        assert await reader.fetchrow(sql, ["north"]) == before
        assert [row["id"] async for row in reader.cursor("SELECT id FROM docks ORDER BY id", prefetch=1)] == [1, 2]
    assert await pool.fetchval(sql, ["north"]) == before["pallets"] + 2


async def check_writes(pool):
    records = [(10, "south", decimal.Decimal("2.25")), (11, "south", None)]
    assert await pool.copy_records_to_table("docks", records=records, columns=["id", "site", "rate"]) == "COPY 2"
    await pool.executemany("INSERT INTO docks (id, site) VALUES ($1, 'south')", [(12,), (13,)])
    row = await pool.fetchrow("SELECT count(*), sum(rate) FROM docks WHERE site = 'south'")
    assert tuple(row) == (4, decimal.Decimal("2.25")), row


async def check_subscription(pool):
    async with pool.acquire() as subscriber, subscriber.transaction():
        await subscriber.execute("DECLARE changes CURSOR FOR SUBSCRIBE (SELECT id FROM docks WHERE site = 'east')")
        for dock_id in [20, 21]:
            await pool.execute("INSERT INTO docks (id, site) VALUES ($1, 'east')", dock_id)
            assert [(row["mz_diff"], row["id"]) for row in await subscriber.fetch("FETCH ALL changes")] == [
                (1, dock_id)
            ]


async def main():
    settings = {"statement_timeout": "1min"}
    async with asyncpg.create_pool(sys.argv[1], min_size=2, max_size=2, server_settings=settings) as pool:
        await check_read_transaction(pool)
        await check_writes(pool)
        await check_subscription(pool)
        assert await pool.fetchval("SHOW statement_timeout") == "1min"


asyncio.run(main())
