# DA7: the change belongs to an earlier round than the price

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a change is that of the shown price while its base loads" (`sdk/typescript/test/dashboard`)

It was seen in Chromium, and has no script. The ratios were computed when the base arrived. They are now computed for the shown round, and the note names their base. A window of one round needs no request. A longer one is a round too long until its next base loads. Hiding the column meanwhile was rejected, because it would flicker in every round.
