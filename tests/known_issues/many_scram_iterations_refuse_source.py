"""C631: a source cannot connect as a role whose SCRAM verifier has more than 100,000 iterations.

Control: the verifier has 100,000 iterations.
"""

import base64
import hashlib
import hmac

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import SqlError, wait_until
from upstream import PORT, Upstream

iteration_count, salt = 100_000 if IS_CONTROL else 100_001, b"0123456789abcdef"
salted_password = hashlib.pbkdf2_hmac("sha256", b"secret", salt, iteration_count)
client_key, server_key = (hmac.digest(salted_password, name, "sha256") for name in (b"Client Key", b"Server Key"))
parts = [base64.b64encode(part).decode() for part in (salt, hashlib.sha256(client_key).digest(), server_key)]
verifier = "SCRAM-SHA-256${}:{}${}:{}".format(iteration_count, *parts)

upstream, session = Upstream(), start_small_cluster().open_connection()
upstream.session.run_query(f"""
    CREATE ROLE reader LOGIN SUPERUSER PASSWORD '{verifier}';
    CREATE TABLE docks (id int PRIMARY KEY);
    CREATE PUBLICATION feed FOR ALL TABLES""")
with open(upstream.session.run_query("SHOW hba_file")[0][0], "w") as rules:
    rules.write("host all all 127.0.0.0/8 scram-sha-256\n")
query = "SELECT pg_conf_load_time()"
load_time = upstream.session.run_query(query)
upstream.session.run_query("SELECT pg_reload_conf()")
assert wait_until(lambda: upstream.session.run_query(query) != load_time), "the upstream did not reload its rules"
options = f"HOST '{upstream.host}', PORT {PORT}, USER 'reader', DATABASE 'postgres', SSL MODE 'disable'"
session.run_query("CREATE SECRET password AS 'secret'")
session.run_query(f"CREATE CONNECTION feed TO POSTGRES ({options}, PASSWORD SECRET password)")
try:
    session.run_query("CREATE SOURCE feed FROM POSTGRES CONNECTION feed (PUBLICATION 'feed') FOR ALL TABLES")
except SqlError as error:
    exit_with_verdict([f"CREATE SOURCE gives {error}"])
exit_with_verdict([])
