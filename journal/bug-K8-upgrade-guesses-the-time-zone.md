# K8: the upgrade from format 1 guesses a view's time zone

**Open. Found by** the design of journal/stored-definitions.md.

**How it shows.** A view of format 1 can change its rows after the upgrade. The upgrade also accepts a directory of another deployment with
equal names and addresses.

**Cause,** by reading. Format 1 stored neither the zone in which a view was created nor an identity of the deployment.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** None: no script shows it on one machine.
