# OP1192: a committee command beside a validator of 0.3.0 said only "404 page not found"

- **State:** fixed
- **Found by:** a model that tested the operator's tools on the real programs
- **Test:** `TestMissingRouteNamesTheOtherRelease` (`internal/home/admin`)

**How it showed.** Between the installation of the new binary and the switch, `oracle committee status` and `approve` printed their result, and then failed with that text.

**Cause.** Both list the open proposals last, and a validator of 0.3.0 has no such route. The client passed on the body of the answer.

**Fix.** The error names the route, says that the validator runs another release, and tells the operator to use that binary. The commands still fail, because they keep no code for old validators. An approval that was printed has taken effect.
