import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { OracleClient } from "../../src/index.js";
import { launchBrowser, waitForText } from "../support/browser.js";
import { collectAll, collectUntil } from "../support/collect.js";
import { startDevnet } from "../support/devnet.js";

test("a node's candles and series agree with its verified rounds", { timeout: 600_000 }, async (context) => {
  const devnet = await startDevnet(context, "--validators 4 --pairs 21 --period 500ms");
  const url = devnet.getNode("gateway-0").api_url;
  const client = new OracleClient({ genesis: await readFile(devnet.genesisFile, "utf8"), endpoints: [url] });
  let pricedCount = 0;
  const subscription = client.subscribe({ from: 1, signal: context.signal });
  const snapshots = await collectUntil(
    subscription,
    (snapshot) => !!snapshot.findHistoricalPrice("BTC-USD") && ++pricedCount === 12,
  );
  const [fromMs = 0, toMs = 0] = [0, -1].map((index) => snapshots.at(index)?.header.timestamp_ms);
  const results = snapshots.slice(0, -1).map((snapshot) => snapshot.getHistoricalResult("BTC-USD"));
  assert.deepEqual(await collectAll(client.readPriceHistory("BTC-USD", fromMs, toMs)), results);
  assert.deepEqual(await collectAll(client.readUnverifiedPriceHistory("BTC-USD", fromMs, toMs)), results);

  // The short interval needs several pages.
  for (const intervalMs of [100, 3000]) {
    const candles = await collectAll(client.readCandles("BTC-USD", fromMs, toMs, intervalMs));
    assert.deepEqual(await collectAll(client.readUnverifiedCandles("BTC-USD", fromMs, toMs, intervalMs)), candles);
    assert.equal(candles.length, Math.ceil((toMs - fromMs) / intervalMs));
    for (const { startMs, open, high, low, close } of candles) {
      const prices = snapshots
        .filter(({ header }) => header.timestamp_ms >= startMs && header.timestamp_ms < Math.min(startMs + intervalMs, toMs))
        .flatMap((snapshot) => snapshot.findHistoricalPrice("BTC-USD")?.value ?? []);
      const sorted = prices.toSorted((left, right) => Number(left) - Number(right));
      assert.deepEqual(
        [open?.price, high?.price, low?.price, close?.price],
        [prices[0], sorted.at(-1), sorted[0], prices.at(-1)],
      );
    }
  }

  const page = await (await launchBrowser()).newPage();
  await page.goto(`${url}/#BTC-USD?history=1m`);
  await waitForText(page, "#candles-readout", /Open .* Close .* priced/);
});
