import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { OracleClient, type Snapshot, type StaleError } from "../../src/index.js";
import { launchBrowser, waitForText } from "../support/browser.js";
import { startDevnet } from "../support/devnet.js";
import { getItem } from "../support/vectors.js";

const PREVIOUS_RELEASE = "9cdf2d5";
/** Rounds are due during it, so the network needs a restart. */
const DOWNTIME_MS = 3000;

test("a running client follows the previous release, its upgrade and a restart", { timeout: 600_000 }, async (context) => {
  const devnet = await startDevnet(context, "--validators 4 --pairs 21 --epoch-rounds 4 --period 500ms", PREVIOUS_RELEASE);
  const genesis = await readFile(devnet.genesisFile, "utf8");
  const gatewayUrl = devnet.getNode("gateway-0").api_url;
  const options = { genesis, endpoints: [gatewayUrl, devnet.getNode("validator-1").api_url] };
  const client = new OracleClient(options);
  const view = client.openView();
  context.after(view.close.bind(view));
  const subscription = client.subscribe({ from: 1, signal: context.signal });
  const snapshots: Snapshot[] = [];
  const readUntil = async (isLast: (snapshot: Snapshot) => boolean) => {
    do snapshots.push((await subscription.next()).value);
    while (!isLast(getItem(snapshots, -1)));
    return getItem(snapshots, -1);
  };

  const oldSnapshot = await readUntil((snapshot) => snapshot.findHistoricalPrice("ETH-USD") !== undefined);
  const oldPrice = oldSnapshot.getHistoricalPrice("ETH-USD");
  const checkpointFile = join(devnet.directory, "old-checkpoint.json");
  await context.test("it reads format 1 across a handover", async () => {
    assert.deepEqual(await client.getPriceAt("ETH-USD", oldPrice.round), oldPrice);
    await devnet.approveChange("--remove-pair", "ETH-USD");
    await readUntil((snapshot) => !snapshot.isListed("ETH-USD"));
    assert.equal((await client.getResult("BTC-USD")).estimate, undefined);
    await assert.rejects(client.getPrice("ETH-USD"), { code: "delisted" });
    await devnet.runCommand(
      "price",
      "BTC-USD",
      "--url",
      gatewayUrl,
      "--genesis",
      devnet.genesisFile,
      "--checkpoint",
      checkpointFile,
    );
  });

  await devnet.resume(DOWNTIME_MS);
  const upgraded = await readUntil(({ header }) => header.format_version === 2);
  await readUntil(({ round }) => round > upgraded.round + 2);
  await devnet.resume(DOWNTIME_MS);
  const restarted = await readUntil(({ header }) => header.incarnation > upgraded.round || header.round > upgraded.round + 100);
  assert.ok(restarted.header.incarnation > upgraded.round, "no restart has followed the downtime");

  await context.test("the subscription has every certified round once, and the view goes on", async () => {
    for (const [index, { previousRound }] of snapshots.entries()) {
      if (previousRound !== (snapshots[index - 1]?.round ?? 0))
        await assert.rejects(client.getRound(previousRound), { code: "unknown" });
    }
    let latest: Snapshot | undefined;
    while (latest === undefined) {
      context.signal.throwIfAborted();
      latest = await view.waitForRound(restarted.round).catch(() => undefined);
    }
    assert.equal(latest.header.incarnation, restarted.header.incarnation);
    assert.equal(client.getTruncation(), undefined);
  });

  await context.test("the rounds of format 1 verify for each checkpoint, and a restart's gap is unknown", async () => {
    const lastListed = snapshots.findLast((snapshot) => snapshot.findHistoricalPrice("ETH-USD"));
    for (const checkpoint of [undefined, await readFile(checkpointFile, "utf8"), client.exportCheckpoint()]) {
      const newClient = new OracleClient({ ...options, checkpoint });
      assert.deepEqual(await newClient.getPriceAt("ETH-USD", oldPrice.round), oldPrice);
      const last = await newClient.getLastPrice("ETH-USD").catch((error: unknown) => (error as StaleError).snapshot);
      assert.equal(last.round, lastListed?.round);
      await assert.rejects(newClient.getRound(restarted.previousRound + 1), { code: "unknown", nextRound: restarted.round });
    }
  });

  await context.test("the dashboard shows a round of format 1, and an unknown round", async () => {
    const page = await (await launchBrowser()).newPage();
    await page.goto(`${gatewayUrl}/#ETH-USD?round=${oldPrice.round}`);
    await waitForText(page, "#chart-readout", new RegExp(`Round ${oldPrice.round} .*low`));
    assert.equal((await page.innerText("#pair-price")).replaceAll(",", ""), oldPrice.value);
    await waitForText(page, "#member-rows", "bps");
    await page.evaluate(`location.hash = "?round=${restarted.previousRound + 1}"`);
    await waitForText(
      page,
      "#navigation-note",
      `is unknown: a restart may have lost it. Holding the next, round ${restarted.round}.`,
    );
  });
});
