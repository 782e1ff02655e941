# C24: failed web logins and silent sockets block a frontend

**Open. Found by** the independent tester of guards.

**How it shows.** Failed web logins stall the frontend's sessions. Sockets that send nothing block logins and `/readyz`.

**Cause,** by reading. The web page hashes passwords on a network thread. Both listeners count a socket against their limit before it has
sent a byte.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `web_login_blocks_frontend.py`, `silent_sockets_block_logins.py`.
