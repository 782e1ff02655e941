# K12: every role reads all system relations and the web page

**Open. Found by** a review of the access rules.

**How it shows.** A role without any grant sees all relations, holds and nodes.

**Cause,** by reading. System relations have no privileges. Only errors and statistics that reveal rows are hidden from other roles.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `system_relations_are_public.py`.
