# CL613: the two SDKs judged forks by separate code

- **State:** fixed
- **Found by:** an independent tester (a model). [CL501](CL501-dropped-handover-in-typescript.md) had already fixed its case, and the generated cases found two more
- **Test:** `TestSDKsAgreeOnEveryRelationOfTwoChains` (`client`), which `npm run test:agreement` also runs with TypeScript

**The cases.** A string of steps describes a chain: rounds, rival rounds, handovers, and restarts from certified and uncertified bases. The test pairs 8 checkpoints with 42 served chains, each on a real API.
A model that sees both whole chains gives the expected answer, and TypeScript must answer exactly as Go does.

| Checkpoint | Served chain | Go | TypeScript before |
|---|---|---|---|
| A handover | A lower height of the committee that it retires | Refused | The fork alarm, which leaked keys could raise |
| After a restart | A handover that the restart has dropped, and its successors | The fork alarm | Refused |

TypeScript now follows Go in both. It also keeps the highest `lostRound` of two unacknowledged truncations. The cases also bound [KN10](KN10-restart-hides-a-fork.md).
