# Verify before adopting

Whatever a node receives is verified against its tip before it is logged, stored or adopted. No message of a peer, and no unreadable old file, may stop a node.
[CO606](bugs/CO606-stale-seal-ballot-stops-validators.md) broke that rule.
