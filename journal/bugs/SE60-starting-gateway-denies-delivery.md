# SE60: a starting gateway said that no upstream had delivered a round

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCaughtUpGatewayNamesTheRoundThatItWaitsFor` (`internal/gateway`)

`starting_gateway_denies_delivery`: for twice the skew after each start, `wait_reason` and `doctor` blamed the upstreams, although every round had arrived.

**Cause.** The wait of KE13 shared the text of the wait for an upstream.

**Fix.** A gateway that has caught up names the round from which it is fresh.
