import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, mkdtemp, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Round } from "../../src/chain/schema.js";
import { decodeBounds } from "../support/bounds.js";
import { createCommittee, extendChain, firstCommittee, genesisText, listRounds, round1, signRound } from "../support/chain.js";
import { type MockOptions, refuseRequests, startMockNode } from "../support/mock-node.js";

const PACKAGE_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));
const committee = createCommittee(31, ["NIL-USD", "BTC-USD", "ETH-USD", "EUR-USD"], firstCommittee.hash);
const handover = signRound(round1, 2, firstCommittee, { next: committee });

/** Bounds at 200 bps give no firm price. */
const createWideResult = (estimate: string) => ({
  price: null,
  result: { reason: "too_uncertain" as const, ...decodeBounds(estimate, [150, 150, 0]) },
});

async function installEngine(directory: string): Promise<void> {
  const readme = await readFile(join(PACKAGE_DIRECTORY, "README.md"), "utf8");
  await writeFile(join(directory, "engine.mjs"), /^```js\n(.*?)^```/ms.exec(readme)?.[1] ?? "");
  await writeFile(join(directory, "genesis.json"), genesisText);
  await mkdir(join(directory, "node_modules/@pico-markets"), { recursive: true });
  await symlink(PACKAGE_DIRECTORY, join(directory, "node_modules/@pico-markets/oracle"));
  await symlink(join(PACKAGE_DIRECTORY, "node_modules/decimal.js"), join(directory, "node_modules/decimal.js"));
}

/** Runs the engine with its clock at `latest`, until it has decided that round and saved its files. Returns its output. */
async function runEngine(directory: string, url: string, latest: Round): Promise<string[]> {
  await rm(join(directory, "checkpoint.json"), { force: true });
  const preload = `data:text/javascript,Date.now=()=>${latest.timestamp_ms};console.error=console.log`;
  const child = spawn(process.execPath, ["--import", preload, "engine.mjs", url], { cwd: directory, stdio: "pipe" });
  const exitEvent = once(child, "exit");
  try {
    const lines: string[] = [];
    for await (const line of createInterface(child.stdout)) if (lines.push(line) && line.includes(" insolvent ")) break;
    assert.equal(child.exitCode, null, lines.join("\n"));
    while (!(await readFile(join(directory, "checkpoint.json")).catch(() => false))) await setTimeout(10);
    return lines.filter((line) => !line.startsWith("engine paused"));
  } finally {
    child.kill("SIGKILL");
    await exitEvent;
  }
}

test("the README's engine keeps or recovers the last upper bounds across a restart", { timeout: 300_000 }, async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "oracle-engine-"));
  context.after(() => rm(directory, { recursive: true }));
  await installEngine(directory);
  const rounds = extendChain(handover, committee, [
    [3],
    [4, createWideResult("1000000000")],
    ...listRounds(5, 6, { price: null }),
    [30, { price: null }],
    [31, createWideResult("101")],
    [32, { price: null }],
  ]);
  const run = async (lastRound: number, options?: MockOptions) => {
    const chain = [round1, handover, ...rounds.filter(({ round }) => round <= lastRound)];
    return runEngine(directory, await startMockNode(context, chain, options), chain.at(-1) ?? round1);
  };
  // A search that outlasts a second serves the next round, and this chain has none.
  const runSearch = async (lastRound: number) => {
    for (;;) {
      const lines = await run(lastRound);
      assert.ok(!lines.some((line) => line.startsWith("cannot read")), lines.join("\n"));
      if (!lines.some((line) => line.startsWith("cannot value"))) return lines;
    }
  };
  const withoutHistory = refuseRequests(/from_ms=/, 410, "pruned");

  // Only the history has the bound, which is far above the last firm price.
  assert.deepEqual(await runSearch(30), ["30 healthy keep", "30 insolvent keep"]);
  // The saved bound is outdated.
  assert.deepEqual(await runSearch(32), ["32 healthy keep", "32 insolvent liquidate"]);
  // Only the engine's file has the bound.
  assert.deepEqual(await run(32, withoutHistory), ["32 healthy keep", "32 insolvent liquidate"]);

  await rm(join(directory, "bounds.json"));
  const lines = await run(32, withoutHistory);
  assert.ok(lines.includes("cannot value BTC-USD in round 32: it has no known upper bound"));
  assert.deepEqual(
    lines.filter((line) => line.startsWith("32 ")),
    ["32 healthy keep", "32 insolvent keep"],
  );
});
