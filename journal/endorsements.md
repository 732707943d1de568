# Endorsing the base of a restart

**Problem.** A member can complete a certificate with its own vote, serve the round, and lose its disk before the vote arrives. The restart kept that round in the chain, but its certificate proves no result.
So one lost disk of four made a served round `unknown` for good ([CO605](bugs/CO605-served-round-lost-with-one-disk.md)), although Durability allowed that only after a third.
[The protocol](../docs/internals/protocol.md#endorsing-a-base) has the rule and its arguments.

## Options

| Option | Result |
|---|---|
| The restart's certificate proves the results, or every member signs the base | Two values. A, B and a faulty F finalize a partial block, while C holds the complete one. A and B lose their disks, and the restart takes C's block |
| Only intact logs sign, without support | Two values after a rollback: the search finds them |
| Support by any votes, whatever their level | Two values after a rollback, with three views |
| A member refuses after any `finalize` for another block | A certified round stays `unknown` |
| Serve a round only once a quorum holds its certificate | Argued only. It tolerates a third faulty and a third lost. But it adds a delay and a sync to every round, and loses a round whose certificate a faulty member gives only to a client |
| Intact logs sign at a supported level above their own rival votes | Chosen. It costs nothing in a healthy round, and verifiers of 0.3.0 accept `finalize` in any view |

The search keeps the first four as mutations, and must find each violation. A model's prototype on 0.3.0 had the rule. It lacked the following.

## What the prototype lacked

**Jumps.** The prototype summarized the votes when it adopted the base. A member that returns after 128 rounds jumps over the base, and may be the one whose vote is needed.
Now each move of the log yields the range of heights that it has passed, with the votes of the first. The range is logged if it has a gap. A summary is cut out of a range, so one height gets one summary.
I first considered a floor above which the log is complete. But a member drops its votes for a round that it has stored, and would then endorse a rival after a truncation.

**The separate signer** refuses every height up to its ledger's after a restart, and a power loss is exactly when endorsements are needed. A refusal also ends the session, so the node would have failed in a loop.

| Option | Result |
|---|---|
| Sign at the adoption, and release the share once it has support | The share would lie in the log, so a reader of logs could certify any base. The signer's floors would still refuse it after a power loss |
| Allow endorsements only near the newest height | Support can arrive hours later, when a voter returns |
| A list of endorsements in the ledger | Chosen. The view has no other vote, so one block per height excludes all evidence. A refusal gives an invalid share, and keeps the session |

A faulty node can now have the signer endorse a block at an old height. It could already have any header signed at a new height, since the signer sees only hashes.

**Closing** changes nothing. It applies to seal heights, and a base has a final seal. The argument does need the fix of CO606: without it, a stale seal gave a second header with one round number.

**Bounded work.** The prototype verified all shares one by one after a failed sum, in one step. Now a step has four such pairings per base.
Requests for up to 128 bases would have used up the peer's limit that also admits fence answers, so they leave at half of that rate.

## Checks

- The search covers 4 members with 2 and 3 views, and 7 members with 2 views, with up to a third faulty. It does not cover unequal weights.
- The simulator now requires, at the end of each run, the certificate of each base that could have been served, if the intact members are a quorum.
- 13,500 new seeds with 4, 5 and 7 members passed, 3,000 of them at a period of 1 s. Its scripted faulty members forge no summary, and its generated attacks only mutate that message.

## What remains

- A base that at most a third has voted for stays `unknown`. No client was served it. The manifest keeps it, and nodes keep asking for its certificate.
- Support needs the old committee. If its voters are down while the others retire and stop, only a holder of the certificate helps. A former member does not wait for that, because it cannot tell such a base from one without votes.
- Bases from before this release have no summaries, and a round of format 1 is never endorsed.
