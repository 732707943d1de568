# The unfinished work on format 2

These patches hold [format 2](../../format-2.md), certified bounds, the fence with restarts, and history proofs. They have not run together, and do not pass the tests, so the product does not have them.
Delete this directory once they are merged.

`integrated.patch` applies to 9cdf2d5. Each `AREA.N.patch` applies N commits before its end. From the repository's root, this creates one branch for each:

```bash
patches=$(mktemp -d) && cp journal/variants/format-2/*.patch "$patches"
git switch -c integrated 9cdf2d5 && git am "$patches/integrated.patch"
for patch in "$patches"/*.*.patch; do
  IFS=. read -r area distance _ <<<"$(basename "$patch")"
  git switch -c "$area" "integrated~$distance" && git am "$patch"
done
```

The integrated series has the format, interval fusion, the fence and restarts, the deletion of the file forensics, `oracle ok-to-stop`, the TypeScript SDK, the new liquidation rule, and the lab's and the checker's new checks.
It also has the four commits of fixes that the product got after 9cdf2d5.

## Remaining steps

1. Finish `store`: the history tree, gaps, uncertified bases, truncation, orphans, and the tip of a format 1 store. Everything below needs it.
2. Merge `api`. It has the repaired tests of `chain`, and the routes for proofs, restarts and orphans, which have never been compiled against that store. They lack tests, `openapi.yaml` and `docs/api.md`.
3. Merge `go-sdk`, and port its tests. A lying endpoint can still hide a certified base from a range or subscription, and the SDK has 6,623 lines against a limit of 6,577.
4. Merge `history-sync`, and then the other patches. Run the TypeScript SDK against a real node.
5. Build what no patch has: tolerances in `committee propose` and `network.toml`, bounds in the dashboard, and the fixes of DB1, DB2, OP302 and the 503 of `/v1/pairs` in [the list of bugs](../../bugs.md).
6. Have someone who did not write them try to break the restart rules, the second approval of a handover, the fusion and the SDKs' trust rules, and check each replaced test.
7. Run the upgrade of 120 validators through a freeze and a crash, as the series' `docs/lab.md` describes. Time it against 9cdf2d5, and update the README, the changelog and the guarantees.

[draft-docs.md](draft-docs.md) has changelog entries, upgrade steps and bug states for the merged series. They are drafts, and do not describe the product.

## Known defects of the restarts

In the simulator, 5,000 random seeds had 2,346 restarts and no safety violation, but only one truncation.

- Seed 3833 halts, and seeds 381, 2100, 3166 and 4977 have a late or skipped round. None is traced.
- Clock steps lose rounds in eight tests. About 20 other tests of the protocol fail, one of them on inclusion.
- By reading, the upgrade of a chain of over 120 rounds halts until the store supplies the tip. The migration of the log has no passing test.
- The simulator now keeps lost logs beside clock steps below a third of the weight, which is less strict than at 9cdf2d5.
