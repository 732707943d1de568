# RV7, RV14 to RV16, SC5: checks that could not fail, or failed without a bug

- **State:** fixed
- **Found by:** a design review and a run at full size (models)

| ID | Defect | Fix | Planted fault |
|---|---|---|---|
| RV14 | Tests of real processes passed from Go's cache after the program was broken, because a subprocess built it | `testbuild.TrackSources` makes the test process stat the program's sources. `-count 1` would have helped only those who remember it | With a panic in `node.Run`, `test` and `test/operations` run again instead of printing `(cached)` |
| RV15 | `TestForgedRestartsCauseFewPairings` passed without both guards | It also counts the pairings, and allows one for each faulty member | Without both guards it fails, with 110 pairings |
| RV16 | `TestStatusReportsAStalledWriteOfTheLog` set the field that it tested | It blocks an append of `driver.writeLog` | It fails if the start of a write is not recorded |
| SC5 | The lab traced received entries for 4 heights, of up to 20 in a window, so `inclusion` could not fail at the others | It traces the window and one more slot | `TestFreezeNamesTheReceivedEntriesAtEveryHeightOfTheWindow` fails with 4 |
| RV7 | The suite of faulty endpoints limited each read to 10 s also beside other packages, and on 2 cores | That limit needs `-durations`, which `make faultproxy` and `make faultproxy-typescript` pass for the same seeds and more. The suite's race run is back among the other packages (KN29) | |
