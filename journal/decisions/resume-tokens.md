# Resume tokens

## The problem

A subscriber's position was a timestamp, and optionally the identity of the deployment. Two scripts showed wrong answers: the original accepted a
position of a restored deployment (K7), and after a rollback of all directories a lost position was accepted (W84). In the second case the identity is the
same, and so is every timestamp if the clocks were rolled back too. Two rounds of rules that measured the outage by clocks had narrowed W84 and caused W99.

## The options

A breadth-first search compared four rules, on two histories of up to five cuts with four epochs. The property: a resume is accepted exactly if the subscriber's
history is a prefix of the deployment's.

| The position has | Result | Planted bug |
|---|---|---|
| A timestamp | Accepts a fork | `token-without-epoch` |
| Also an epoch, which must occur anywhere in the lineage | Accepts a fork that left that epoch earlier | `token-past-end-of-epoch` |
| The epoch at the start of the subscription, as a setting would give it, which must cover the timestamp | Refuses every resume after a failover | `token-of-start-epoch` |
| The epoch of the position itself | Holds | |

So the token must come with each progress row, which makes it a column.

## Details

- **The first epoch that closes the time** goes into the token, and any epoch that closes it is accepted. A later epoch would be safe too, but a rollback to a
  copy from between the two would refuse a position that it has.
- **The check does not wait for the token's time.** A token of this history has a published time. One above the oracle is therefore foreign, and is refused at once,
  also if its timeline is a day ahead. The check does wait for the frontend's lineage, which can be behind the oracle (C22).
- **The first progress row** has no token before a snapshot. In a resume it repeats the position. With NULL there, a client that stores the token of each
  progress row would erase its position, and apply a second snapshot after its next crash.
- **`RESUME AFTER = NULL` is an error.** Starting with a snapshot would save clients a branch, and turn a lost checkpoint into duplicates without a message.
- **The check for gaps between epochs does not apply to tokens.** It is a guess, and would refuse a valid position at an `UP TO` inside an election.
- **The token has no deployment identity and no query.** Epoch identifiers are random 64-bit numbers, so they already tell deployments apart. The checks for DDL and upgrades
  are those of `AS OF`.
- **The lineage keeps 1,024 epochs**, so an older token is refused although it may be valid. Accepting it would accept every foreign token with an old time.

## Cost

One binary search of the lineage per progress row. With the option, a progress row has 34 more bytes in the row protocol, and a change 4. Nothing is stored.
`DEPLOYMENT` and the check for gaps stay, because released programs resume with `AS OF`.
