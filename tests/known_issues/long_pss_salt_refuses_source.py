"""C1123: a source refuses a certificate that is signed with RSA-PSS and a salt that is longer than its hash.

Control: the salt is as long as the hash.
"""

import os
import shutil
import subprocess

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, wait_until
from upstream import PORT, Upstream

upstream, session = Upstream(), start_small_cluster().open_connection()
upstream.session.run_query("CREATE TABLE loads (id int PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE loads")
directory = upstream.session.run_query("SHOW data_directory")[0][0]
signature_options = f"-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:{'digest' if IS_CONTROL else 'max'}"
for command in [
    "req -x509 -new -newkey rsa:2048 -nodes -keyout root.key -subj /CN=root -out authority.crt",
    f"req -new -newkey rsa:2048 -nodes -keyout server.key -subj /CN={upstream.host} -out server.csr",
    f"x509 -req -in server.csr -CA authority.crt -CAkey root.key -set_serial 1 {signature_options} -out server.crt",
]:
    subprocess.run(["openssl", *command.split()], cwd=directory, check=True, capture_output=True)
for name in ["server.key", "server.crt"]:
    shutil.chown(f"{directory}/{name}", os.stat(directory).st_uid)
upstream.session.run_query("ALTER SYSTEM SET ssl = on")
upstream.session.run_query("SELECT pg_reload_conf()")
assert wait_until(lambda: upstream.session.run_query("SHOW ssl") == [("on",)]), "the upstream did not enable TLS"
with open(f"{directory}/authority.crt") as authority:
    tls_options = f"SSL CERTIFICATE AUTHORITY '{authority.read()}'"
options = f"HOST '{upstream.host}', PORT {PORT}, USER 'postgres', DATABASE 'postgres', {tls_options}"
session.run_query(f"CREATE CONNECTION feed TO POSTGRES ({options})")
result = session.try_query("CREATE SOURCE feed FROM POSTGRES CONNECTION feed (PUBLICATION 'feed') FOR ALL TABLES")
exit_with_verdict([f"CREATE SOURCE gives {result}"] if is_error(result) else [])
