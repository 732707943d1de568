# SE31: a gateway that ended before a fork ignored the alarm

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestGatewayTakesOverAForkAfterItsNewestRound` (`internal/gateway`)

Shown by `operator/lagging_gateway_ignores_fork_alarm`. Neither header contradicts a stored round. The cause and the fix are those of SE13.
