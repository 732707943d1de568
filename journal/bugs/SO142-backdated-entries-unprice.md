# SO142: backdated entries of one polled vendor unprice quiet books

- **State:** open, and worse. A backdated error of any size in the final poll causes an abstention. The account below precedes [the sound price rules](../sound-price-rules.md).
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownBackdatedErrorInTheFinalPollUnpricesQuietBooks`

The cost of SO111, which release 4f00945 does not have. While the vendor's stored book is narrow and confirms the price, two kinds of skipped move no longer count:

- One that a later order of that vendor follows, by its timestamp.
- One by a factor over 3, if two other vendors outvote such entries in 8 pairs. Entries in order have the same exemption (KE9).

A first version took the arrival of that order for its time. A lagging replica then erased a fall, which `TestLaggingReplicaRefutesNoBackdatedFall` shows. `TestBackdatedOutliersHideNoFall` covers the second kind. Shown in virtual time only.

The rest has the input of SO111: a vendor whose clock steps back before a real move, beside two frozen books.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
