# DA4: a lower bound of the spare weight is shown as a lost quorum

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a disconnected member that had abstained does not lower the spare weight" (`sdk/typescript/test/dashboard`)

It was seen in Chromium, and has no script. Every disconnected member was assumed to have priced the weakest pair. The reveals now give the exact weight. Until they load, only a certain loss of the quorum is red.
