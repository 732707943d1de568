# RV10, RV11: three TypeScript tests failed on a loaded machine

- **State:** fixed
- **Found by:** a model that reviewed the tests

**RV10.** The mock shares the client's event loop. Pairings blocked it beyond the keep-alive timeout of 5 s, and that timer then closed a connection with a new request. The mock now has no such timeout.

**RV11.** Two tests of deadlines left an honest endpoint 1 s for its pairings, and a margin of 500 ms. Their times are [five times as long](../replaced-tests-readers.md).
