"""A PostgreSQL server on loopback, and a source of its tables."""

import atexit
import glob
import os
import random
import shutil
import signal
import subprocess
import tempfile

from harness import Connection, SqlError, wait_until

BIN_DIRECTORY = max(glob.glob("/usr/lib/postgresql/*/bin"))
PORT = 25432


class Upstream:
    """It has `wal_level = logical` and trust authentication. `session` is a connection to it."""

    def __init__(self) -> None:
        self.host = f"127.{random.randint(64, 250)}.{random.randint(1, 250)}.{random.randint(2, 250)}"
        directory = tempfile.mkdtemp(prefix="upstream-")
        atexit.register(shutil.rmtree, directory, ignore_errors=True)
        # PostgreSQL refuses to run as root.
        user = {"user": "nobody", "group": "nogroup"} if os.getuid() == 0 else {}
        if user:
            shutil.chown(directory, **user)
        options = {"cwd": directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, **user}
        arguments = ["-D", "data", "-U", "postgres", "-A", "trust", "-N", "-E", "UTF8", "--locale=C"]
        subprocess.run([f"{BIN_DIRECTORY}/initdb", *arguments], check=True, **options)
        with open(f"{directory}/data/pg_hba.conf", "a") as rules:
            rules.write("host all all 127.0.0.0/8 trust\n")
        arguments = ["-D", "data", "-F", "-h", self.host, "-p", str(PORT), "-k", "", "--wal_level=logical"]
        self.process = subprocess.Popen([f"{BIN_DIRECTORY}/postgres", *arguments], **options)
        atexit.register(self.stop_server)
        self.session = wait_until(self.try_connect, 60)

    def try_connect(self) -> Connection | None:
        try:
            return Connection((self.host, PORT))
        except SqlError:
            return None

    def stop_server(self) -> None:
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def create_source(self, session: Connection, tables: str = "FOR ALL TABLES") -> None:
        """Publishes all tables, and waits until the source `feed` that `session` creates for them runs."""
        self.session.run_query("CREATE PUBLICATION feed FOR ALL TABLES")
        options = f"HOST '{self.host}', PORT {PORT}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'"
        session.run_query(f"CREATE CONNECTION feed TO POSTGRES ({options})")
        session.run_query(f"CREATE SOURCE feed FROM POSTGRES CONNECTION feed (PUBLICATION 'feed') {tables}")
        assert wait_until(lambda: session.run_query("SELECT status FROM tidemark.sources") == [("running",)], 60)
