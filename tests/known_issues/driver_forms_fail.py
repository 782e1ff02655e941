"""Ordinary calls of tested drivers fail. Each works with PostgreSQL 15.

With --control each call is replaced by its nearest working form. The last case is what Sequelize sends on every connection.
"""

import asyncio
import sys

import asyncpg
import psycopg
from harness import Cluster
from wire import IS_CONTROL, check_result

cluster = Cluster(frontend_count=1)
url = f"postgres://postgres@{cluster.host}:{cluster.ports['frontend-00'] + 3}/postgres"


async def close_unexecuted_named_cursor(_):
    with psycopg.connect(url) as connection:
        connection.execute("SELECT 1")
        with connection.cursor("export") as cursor:
            if IS_CONTROL:
                cursor.execute("SELECT 1")


async def nest_transaction_with_isolation(connection):
    outer = connection.transaction(isolation="serializable" if IS_CONTROL else None)
    async with outer, connection.transaction(isolation="serializable"):
        pass


async def skip_first_cursor_rows(connection):
    async with connection.transaction():
        cursor = await connection.cursor("SELECT generate_series(1, 9)")
        await (cursor.fetch(3) if IS_CONTROL else cursor.forward(3))


async def set_time_zone_by_interval(connection):
    await connection.execute("SET TIME ZONE " + ("'UTC'" if IS_CONTROL else "INTERVAL '+00:00' HOUR TO MINUTE"))


async def run_case(case):
    connection = await asyncpg.connect(url)
    try:
        await connection.execute("SET default_transaction_isolation = 'serializable'")
        return await case(connection)
    except (KeyError, psycopg.Error, asyncpg.PostgresError) as error:
        return repr(error)
    finally:
        await connection.close()


cases = [
    close_unexecuted_named_cursor,
    nest_transaction_with_isolation,
    skip_first_cursor_rows,
    set_time_zone_by_interval,
]
outcomes = [check_result(case.__name__, asyncio.run(run_case(case)), None) for case in cases]
sys.exit(0 if all(outcomes) else 1)
