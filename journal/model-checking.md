# Making the agreement model small enough for CI

The model of agreement has since been replaced by [an explorer of the Go code](withheld-certificates.md).

The goal was an exhaustive search with 4 members and 3 views in two minutes on 2 cores. spin 6.5.2 stored
0.25 to 0.4 million states per second on a shared AMD EPYC virtual machine.

| Step | Price block, equal weights | Seal |
|---|---|---|
| Explicit view counter and view changes | Unfinished after 45 s | Unfinished after 45 s |
| View derived from the member's votes; no nullify in the last view | Over 21 million states, unfinished after 60 s | Over 23 million, unfinished |
| Members of equal weight sorted after each step | 6.4 million, 23 s | Over 14 million, unfinished |
| Three seal blocks instead of four; reveals derived instead of stepped | Unchanged | 9.3 million, 29 s |

Sorting alone took the weighted configuration, which has two interchangeable members, from 15,487,633 states to
7,749,260: the expected factor of two.

Wrong guess: that mutations fail quickly. With 3 views the depth-first search needed 14 million states and 68 s to
reach one counterexample, and the script exceeded 200 s. With 2 views each needs at most 7 s, and
`taskset -c 20,22 spec/check.sh` takes 62 s, with 1 GB in its largest process.

A quorum of exactly two thirds cannot fork while faulty weight is below a third, because two such quorums overlap in at
least a third. That mutation is therefore shown with a Byzantine member of exactly a third, where the strict quorum is
still safe.

## Locks, recovery and block descriptions

The lock is not a variable of the model. Each own finalize vote binds until the certificates that exist release it, which allows
more than the code does and adds no state. The searches grew to 9.8 million states for a price block and 19.3 million for a seal.

Recovery is a model of its own, with heights and without views: it shows that no member votes where it may have lost a vote, and the
agreement model then applies. With 3 honest members and 5 heights it has 20.2 million states. With 4 honest members it passed 1.7 GB without
finishing, so the script uses 4 heights (5.5 million), and 3 heights with 2 losses (5.1 million).

The first model of descriptions chose an honest proposal in a retry loop inside `atomic`, which stores no states and took minutes. Progress is
an assertion that some honest step stays enabled, because every honest step there can be taken only finitely often.
