# SO26: a vendor that is named by its domain gets a second vote

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestVendorThatIsNamedByItsDomainHasOneVote` (`internal/feed`)

In `vendor_domain_gives_two_votes`, one exchange certified 110 for 100. The manual gave the default `vendor` as the domain, but it was the domain's first label. So a proxy with `vendor = "exchange.test"` was a second vendor.

Both spellings now share a vote. Shortening every `vendor` was rejected: it would merge `a.proxy.com` and `b.proxy.com`, and change which entry of a policy applies.
