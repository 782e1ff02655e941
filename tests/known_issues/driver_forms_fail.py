"""asyncpg cannot nest a transaction with an isolation level in one without. That works with PostgreSQL 15.

With --control the outer transaction names its level too.
"""

import asyncio
import sys

import asyncpg
from harness import Cluster
from wire import IS_CONTROL, check_result

cluster = Cluster(frontend_count=1)
url = f"postgres://postgres@{cluster.host}:{cluster.ports['frontend-00'] + 3}/postgres"


async def nest_transaction_with_isolation():
    connection = await asyncpg.connect(url)
    try:
        await connection.execute("SET default_transaction_isolation = 'serializable'")
        outer = connection.transaction(isolation="serializable" if IS_CONTROL else None)
        async with outer, connection.transaction(isolation="serializable"):
            return None
    except KeyError as error:
        return repr(error)
    finally:
        await connection.close()


result = asyncio.run(nest_transaction_with_isolation())
sys.exit(0 if check_result("nest_transaction_with_isolation", result, None) else 1)
