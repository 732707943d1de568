# SO70: the move of a rate without a price is invisible

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestMoveOfARateWithoutAPriceSupersedesFrozenBooks` (`internal/feed`)

DAI and USDT fell together, two vendors froze both, and 1.00 was certified for 0.90. A quote without a rate was converted at today's last quote along its whole path, so its distance seemed to predate the freeze. It now uses the path of that quote.
