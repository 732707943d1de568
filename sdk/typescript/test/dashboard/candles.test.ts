import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, waitForText } from "../support/browser.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();

test("candles name their gaps, follow the chain with one short request, and hold their close", async (context) => {
  const network = new MockNetwork();
  const requestedCounts: number[] = [];
  network.intercept = ({ pathname, searchParams: query }, response) => {
    if (pathname !== "/v1/candles/ETH-USD") return false;
    const [fromMs, toMs] = [Number(query.get("from_ms")), Number(query.get("to_ms"))];
    const candles = Array.from({ length: (toMs - fromMs) / 60_000 }, (_, index) => {
      const round = (fromMs + 60_000 * index - network.getTimeMs(0)) / 30_000;
      const [open, close] = [round, round + 1].map((number) => ({ price: String(number), round: number }));
      const fields =
        round === 1322
          ? { priced_count: 0, gaps: { no_price: 1, skipped: 1 } }
          : { open, high: close, low: open, close, priced_count: 2 };
      return { start_ms: network.getTimeMs(round), ...fields, complete: round + 2 <= network.latestRound };
    });
    requestedCounts.push(candles.length);
    response.end(JSON.stringify({ candles }));
    return true;
  };
  const page = await network.openPage(context, browser, "#ETH-USD");
  await waitForText(page, "#chart-readout", "Round 1,325");
  await page.selectOption("#history-length", "1m");
  await waitForText(page, "#candles-readout", "Open 1,324 · High 1,325 · Low 1,324 · Close 1,325 · 2 priced · incomplete");
  assert.deepEqual(
    await Promise.all(["rect.rising", ".no-price"].map((name) => page.locator(`#candles ${name}`).count())),
    [59, 1],
  );
  assert.equal(await page.isVisible("#chart"), false);
  await page.press("#candles", "ArrowLeft");
  await waitForText(page, "#candles-readout", "0 priced · 1 without a price · 1 skipped");

  network.latestRound++;
  await page.press("#candles", "ArrowLeft");
  await page.locator("#candles[aria-valuenow='56']").waitFor();
  assert.deepEqual(requestedCounts, [60, 2]);
  await page.press("#candles", "Enter");
  await waitForText(page, "#navigation-note", "Holding round 1,321.");
  assert.match(page.url(), /history=1m/);
  await page.evaluate(`location.hash = "BTC-USD?history=1m"`);
  await waitForText(page, "#history-note", "History did not load");
  assert.equal(await page.textContent("#candles-readout"), "");
});
