import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { type GapError, NotListedError, OracleClient, type StaleError } from "../../src/index.js";
import { launchBrowser } from "../support/browser.js";
import { collectUntil } from "../support/collect.js";
import { startDevnet } from "../support/devnet.js";
import { startServer } from "../support/mock-node.js";
import { getItem } from "../support/vectors.js";

const resolvePath = (path: string) => fileURLToPath(new URL(path, import.meta.url));

test("the SDK follows a live devnet", { timeout: 600_000 }, async (context) => {
  const devnet = await startDevnet(context, "--validators 4 --standbys 1 --pairs 21 --epoch-rounds 4 --period 500ms");
  const { genesisFile } = devnet;
  const genesis = await readFile(genesisFile, "utf8");
  const [validator, gateway] = [devnet.getNode("validator-1"), devnet.getNode("gateway-0")];
  const endpoints = [validator.api_url];
  const client = new OracleClient({ genesis, endpoints: [gateway.api_url, ...endpoints] });
  const firstSnapshot = await client.getLatestRound();
  const oldCheckpoint = client.exportCheckpoint();
  const { signal } = context;

  await context.test("a subscription stays in order across a handover and the loss of its gateway", async () => {
    const newMember = join(devnet.getNode("validator-4").home_directory, "member.json");
    await devnet.approveChange(
      "--remove",
      "validator-0",
      "--add",
      newMember,
      "--weight",
      "validator-4=1",
      "--remove-pair",
      "ETH-USD",
    );
    let newCommitteeRoundCount = 0;
    const snapshots = await collectUntil(client.subscribe({ from: 1, signal }), ({ committeeHash }) => {
      if (committeeHash !== firstSnapshot.committeeHash && ++newCommitteeRoundCount === 1) process.kill(gateway.pid, "SIGKILL");
      return newCommitteeRoundCount === 6;
    });
    for (const [index, snapshot] of snapshots.entries()) assert.equal(snapshot.previousRound, snapshots[index - 1]?.round ?? 0);
    assert.equal(getItem(snapshots, -1).pairs.length, 20);
  });

  await context.test("new clients cross the handover from genesis and from a checkpoint", async () => {
    for (const checkpoint of [undefined, oldCheckpoint]) {
      const newClient = new OracleClient({ genesis, endpoints, checkpoint });
      assert.notEqual((await newClient.getLatestRound()).committeeHash, firstSnapshot.committeeHash);
      await assert.rejects(newClient.getPrice("ETH-USD"), { code: "delisted" });
      assert.equal((await newClient.getRound(firstSnapshot.round)).hash, firstSnapshot.hash);
    }
    await assert.rejects(client.getPrice("ZZZ-USD"), { code: "unknown_pair" });
    await assert.rejects(client.getRound(1_000_000), { code: "not_published" });
    await assert.rejects(client.subscribe({ pairs: ["ZZZ-USD"], signal }).next(), { code: "unknown_pair" });
  });

  const pricedSnapshots = await collectUntil(client.subscribe({ signal }), (snapshot) => {
    try {
      return snapshot.pairs.map((pair) => snapshot.getPrice(pair)).length > 0;
    } catch {
      return false; // A loaded machine can cause no_price.
    }
  });
  const snapshot = getItem(pricedSnapshots, -1);
  const expectedPrice = snapshot.getHistoricalPrice("BTC-USD");

  await context.test("every Merkle proof agrees with the full round", async () => {
    for (const pair of snapshot.pairs)
      assert.deepEqual(await client.getPriceAt(pair, snapshot.round), snapshot.getHistoricalPrice(pair));
  });

  await context.test("rates, averages, times and pairs equal those that the node computes", async () => {
    const fetchJson = async (path: string) =>
      (await (await fetch(`${validator.api_url}/v1/${path}`)).json()) as Record<string, unknown>;
    const assets = [...new Set(snapshot.pairs.flatMap((pair) => pair.split("-")))];
    for (const pair of assets.flatMap((base) => ["BTC", "JPY", "IDR"].map((quote) => `${base}-${quote}`))) {
      const { rate, error } = await fetchJson(`rates/${pair}?round=${snapshot.round}`);
      if (error !== undefined) {
        assert.throws(() => snapshot.getHistoricalRate(pair), NotListedError, pair);
        continue;
      }
      const { value, low, high, legs } = snapshot.getHistoricalRate(pair);
      const jsonLegs = legs.map((leg) => ({ pair: leg.pair, inverse: leg.isInverse, price: leg.price.value }));
      assert.deepEqual({ pair, rate: value, low, high, legs: jsonLegs }, rate);
    }

    const [fromMs, toMs] = [firstSnapshot.timestampMs - 5000, snapshot.header.timestamp_ms - 123];
    for (const pair of [...snapshot.pairs, "ETH-USD"]) {
      const expected = await fetchJson(`averages/${pair}?from_ms=${fromMs}&to_ms=${toMs}`);
      const { value, coveredMs, gaps } = await client
        .getAverage(pair, fromMs, toMs)
        .catch((error: unknown) => (error as GapError).average);
      const jsonGaps = gaps.map((gap) => ({ from_ms: gap.fromMs, to_ms: gap.toMs, reason: gap.reason }));
      assert.deepEqual([value, coveredMs, jsonGaps], [expected.average, expected.covered_ms, expected.gaps], pair);
    }
    assert.deepEqual(await client.getPriceAtTime("BTC-USD", snapshot.header.timestamp_ms), expectedPrice);
    assert.equal((await client.getRoundAtTime(snapshot.header.timestamp_ms - 1)).round, snapshot.previousRound);

    const delisting = getItem(await client.getPairs(), -1);
    assert.ok(delisting.pair === "ETH-USD" && delisting.status === "delisted");
    const lastPrice = await client
      .getLastPrice("ETH-USD")
      .catch((error: unknown) => (error as StaleError).snapshot.getHistoricalPrice("ETH-USD"));
    assert.ok(lastPrice.round <= delisting.lastListedRound);
    assert.deepEqual(lastPrice, await client.getPriceAt("ETH-USD", lastPrice.round));
  });

  await context.test("a view fails over from a stopped node", async (viewContext) => {
    const stoppedNode = devnet.getNode("validator-2");
    const view = new OracleClient({ genesis, endpoints: [stoppedNode.api_url, ...endpoints] }).openView();
    viewContext.after(view.close.bind(view));
    const { round } = await view.waitForRound();
    process.kill(stoppedNode.pid, "SIGSTOP");
    viewContext.after(() => process.kill(stoppedNode.pid, "SIGCONT"));
    // On a loaded machine, the held round can become stale before the failover.
    while ((await view.waitForRound(round + 2, { signal }).catch(() => undefined)) === undefined) signal.throwIfAborted();
  });

  await context.test("the Go SDK shares checkpoints and returns the same price", async () => {
    const checkpointFile = join(devnet.directory, "checkpoint.json");
    await writeFile(checkpointFile, oldCheckpoint);
    const flags = [
      "--round",
      String(snapshot.round),
      "--url",
      validator.api_url,
      "--genesis",
      genesisFile,
      "--checkpoint",
      checkpointFile,
    ];
    assert.equal((await devnet.runCommand("price", "BTC-USD", ...flags)).split(" ")[1], expectedPrice.value);
    const checkpoint = await readFile(checkpointFile, "utf8");
    assert.ok(checkpoint.includes(snapshot.committeeHash));
    assert.deepEqual(
      await new OracleClient({ genesis, endpoints, checkpoint }).getPriceAt("BTC-USD", snapshot.round),
      expectedPrice,
    );
  });

  await context.test("the example runs on the built package", async () => {
    const child = spawn(process.execPath, [resolvePath("../../examples/watch.js"), genesisFile, ...endpoints], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const [output] = (await once(child.stdout, "data", { signal }).finally(() => child.kill())) as [Buffer];
    assert.match(output.toString(), /^round \d+: BTC-USD [\w.]+, bounds [\w.]+ to [\w.]+\n/);
  });

  await context.test("a browser verifies reads and a stream from another origin", async (browserContext) => {
    const bundle = await build({
      entryPoints: [resolvePath("../../src/index.ts")],
      bundle: true,
      write: false,
      globalName: "oracle",
    });
    const page = await (await launchBrowser()).newPage();
    await page.goto(await startServer(browserContext, (_, response) => response.end("SDK test")));
    await page.addScriptTag({ content: getItem(bundle.outputFiles, 0).text });
    const result: unknown = await page.evaluate(`(async () => {
      const client = new oracle.OracleClient(${JSON.stringify({ genesis, endpoints })});
      const price = await client.getPriceAt("BTC-USD", ${snapshot.round});
      for await (const { hash } of client.subscribe({ from: ${snapshot.round} })) return { price, hash };
    })()`);
    assert.deepEqual(result, { price: expectedPrice, hash: snapshot.hash });
  });
});
