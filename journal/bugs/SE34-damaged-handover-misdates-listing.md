# SE34: a damaged handover misdates a listing

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDamagedHandoverMisdatesNoListing` (`internal/api`)

`damaged_handover_misdates_listing` showed a regression of the fix for SE14: a cacheable round called a pair delisted before its listing. The index took a lower bound of the next term's first round for that round. It now takes the first intact round after the damage, which proves `delisted`. While there is a gap, `unknown_pair` is unproven and gives 503.
