"""Sessions that use the extended protocol."""

import sys

from extended_client import Session

IS_CONTROL = "--control" in sys.argv


def open_session(cluster, index=0, **settings):
    return Session((cluster.host, cluster.ports[f"frontend-{index:02}"] + 3), 30, **settings)


def get_timestamp(session):
    return int(session.run_query("SELECT mz_now()")[0][0])
