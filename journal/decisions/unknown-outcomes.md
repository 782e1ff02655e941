# Unknown outcomes: deadlines exist only on the timeline

## The problem

After 40003 or a lost connection, clients were told to wait 10 s and read. That failed whenever the timeline advanced less than the client's clock (D36). Two fixes made
an outage take time on the timeline, with replicated and stored clock leads, in 274 lines and a file per coordinator. They left cases open and caused W99. Then N1 showed the
same symptom with correct clocks: a committed cut can be published after any delay. No measurement of the outage can fix that.

## After 40003

A breadth-first search of one attempt, with restarts that lose the outage, compared the checks:

| The client reads | Result |
|---|---|
| After waiting by its clock | The row appears later |
| The same, and a new leader aborts all earlier records | The row appears later: its cut was already committed |
| At a published timestamp past the deadline | Holds, with or without that abort |

So the error names the deadline, and the session's next statement waits for it. Existing programs that read in the same session become correct unchanged.

- **The wait is in `ask_oracle`, and not only in the selection of a timestamp.** After DDL, a client checks a system relation or repeats the statement, and both bind in the
  oracle's catalog before they select anything. A blind write and `COPY` skip the oracle, so they wait separately. Otherwise a later write could commit before the earlier one.
- **The attempt keeps running, and its outcome ends the wait.** Raising the floor to the deadline at once is simpler. But the usual 40003 is a cancel or a short
  `statement_timeout` in a healthy cluster, where the write commits milliseconds later. That session would have stalled for 10 s, and with a timeout of 100 ms failed 100 statements.
  The cost: an interrupted write that had not found its log's leader yet used to be dropped, and can now commit.
- **An interruption before the first attempt** now gives its own error, since the outcome is known.

## After a lost connection

The client has no deadline. It ends its old session, and reads `AS OF mz_now()` plus the longest lifetime. A second model added a frontend whose every step can be delayed, up to three attempts
with a lifetime of 2 on 8 timestamps, separate delivery of publications and metadata, and the replacement or removal of the frontend.

| Variant | Result | In the code |
|---|---|---|
| All rules below | Holds in all 1,437,457 states | |
| `pg_terminate_backend` returns false if the frontend does not answer, as released | The resumed frontend starts an attempt from a newer timestamp | It fails with 57P03. Planted bug `unconfirmed-termination` |
| The session is checked before the deadline is chosen, as released | A pause between the two gives a late deadline | `CommitGate` checks last |
| The deadline derives from a committed cut, as in the released retry of DDL | It exceeds `mz_now()` plus the lifetime | The gate waits for the publication |
| A replaced or removed process keeps committing, as a removed one did (C43) | Nobody can reach its sessions | The gate checks the registration |
| That check uses whatever metadata the process has | An oracle round advances the timestamp without the metadata | The gate waits for the metadata |
| "No such session" is answered from a replacement that is committed but unpublished | The old process uses a publication between the client's read and the replacement | The caller and a new frontend wait for the publication |

**Wrong guess.** The last variant was listed as safe, and the search refuted it in 13 steps.

Only the first unsafe variant is a planted bug. The simulator switches tasks only at waits, so it cannot pause between two lines, and a superseded process exits before the others show.
`a_session_of_a_paused_frontend_is_terminated_only_once_it_cannot_commit` covers the removed process.
A plain pause of 24 s under the workload did not expose the planted bug in two seeds, probably because a commit that is already running ends at its `statement_timeout`.
The fault `PausedCommit` therefore sends a `COMMIT` to the paused frontend.

Process identifiers started at 1 in each process, so after a restart the procedure would have terminated the sessions that had just reconnected. They now start at a random offset in the frontend's range.

**Rejected.**

| Option | Why |
|---|---|
| One deadline for all attempts of a statement | A `COMMIT` can wait in the socket of a paused frontend, so even the first attempt can start late |
| Treat a frontend that is down as gone | It would have to end all its sessions after any pause of 2 s |
| Record the termination in the metadata | It would let the check finish while the frontend's machine is dead, but needs a stored list and a bound for it. Not built for that: a transaction that conflicts with its repetition needs no check at all. Only the clients of a transaction pool use such a list |

## Cost

A commit has two more small allocations, an uncontended lock and two reads of a watch channel. The check after a lost connection takes 11 s, and cannot finish while the old frontend
neither answers nor has been drained. A removed frontend still reads, and refuses commits.

Without the clock leads, an outage takes no time on a timeline that is ahead of the wall clock. The lead shrinks instead, so `mz_now()` approaches the true time.
A resume from a bare timestamp after a rollback of all directories loses the gap that the leads had added in that case. [Tokens](resume-tokens.md) need none.
