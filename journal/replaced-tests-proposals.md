# Replaced tests: proposals

| Test | Change | What covers its fault |
|---|---|---|
| `TestOperatorsFollowTheManual`, the pair that no source lists | `approve` gave a warning, and now refuses | The same step expects the refusal, and lists the pair with `--force`. `TestPairWithoutAPriceIsNotListed` covers `propose` and automatic approvals |
| The test peer of `internal/node` | It ignores announcements of proposals, which come beside the scripted machine's messages | The tests of `test/operations/membership_test.go` exchange them between real processes |
