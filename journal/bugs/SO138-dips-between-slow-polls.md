# SO138: real dips between slow polls make a healthy polled vendor noisy

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDipsBetweenSlowPollsMakeNoVendorNoisy` (`internal/feed`)

The rest of SO100: 100 for 97. Its fix assumed that all polled sources are read together, which `min_interval` and failures prevent. A polled book now refutes a past move only if its source responded within 500 ms of it.
