import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, waitForText } from "../support/browser.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();

test("the open candle gets the last round before a halt", async (context) => {
  const network = new MockNetwork();
  // Rounds 1,324 and 1,325 are in the same minute.
  network.latestRound = 1324;
  network.intercept = ({ pathname, searchParams: query }, response) => {
    if (pathname !== "/v1/candles/ETH-USD") return false;
    const point = { price: String(network.latestRound), round: network.latestRound };
    const prices = { open: point, high: point, low: point, close: point };
    const candle = { start_ms: Number(query.get("to_ms")) - 3_600_000, ...prices, priced_count: 1, complete: false };
    response.end(JSON.stringify({ candles: [candle] }));
    return true;
  };
  const page = await network.openPage(context, browser, "#ETH-USD?history=1h");
  await waitForText(page, "#candles-readout", "Close 1,324");
  network.latestRound++;
  await waitForText(page, "#pair-price", "1,325");
  network.status = { time_ms: network.getTimeMs(network.latestRound) + 60_000 };
  await waitForText(page, "#candles-readout", "Close 1,325");
});

test("a gateway's alert names the disconnected members, and the other uncounted ones", async (context) => {
  const network = new MockNetwork();
  network.uncountedIndexes = [1, 2, 3];
  network.status = { missing_members: ["validator-1"] };
  const page = await network.openPage(context, browser);
  await waitForText(page, "#banner .warning", /Not connected now: validator-1\. Not counted: validator-2.+validator-3\./);
});

test("a change whose base has no estimate gives that reason", async (context) => {
  const network = new MockNetwork();
  network.getReport = (round, pair) => (pair === "ETH-USD" && round < network.latestRound ? undefined : String(round));
  const page = await network.openPage(context, browser);
  await waitForText(page, "#price-rows tr", /ETH-USD.*No base/);
  assert.equal(await page.locator("#price-rows tr", { hasText: "No base" }).count(), 1);
});

test("a hidden chart with an unpriced round has no negative width", async (context) => {
  const network = new MockNetwork();
  network.getReport = (round) => (round === 1270 ? undefined : String(round));
  const page = await network.openPage(context, browser, "#ETH-USD?history=1m");
  const column = page.locator("#chart rect.no-price").first();
  assert.ok(Number(await column.getAttribute("width")) >= 0);
});

test("a chart that starts in a halt shows the gap", async (context) => {
  const network = new MockNetwork();
  // The 60 rounds of the chart start at 1,266, at 10:33:00.
  network.skippedRounds = Array.from({ length: 40 }, (_, index) => 1260 + index);
  const page = await network.openPage(context, browser, "#ETH-USD?history=60");
  await waitForText(page, "#chart-readout", "Round 1,325");
  const startLabel = page.locator("#chart text[x='0']");
  assert.equal(await startLabel.textContent(), "2027-01-08 10:33:00");
  assert.deepEqual(await page.locator("#chart .gap-label").allTextContents(), ["34 skipped"]);
});

test("a gap in the middle of a chart tells unknown rounds from skipped ones", async (context) => {
  const network = new MockNetwork();
  network.restart = { baseRound: 1280, incarnation: 1300, isBaseCertified: false };
  network.skippedRounds = [1300, 1301, 1302];
  const page = await network.openPage(context, browser, "#ETH-USD?history=60");
  await waitForText(page, "#chart-readout", "Round 1,325");
  assert.deepEqual(await page.locator("#chart .gap-label").allTextContents(), ["20 unknown", "3 skipped"]);
});

test("a removed pair differs from one that never existed", async (context) => {
  const network = new MockNetwork();
  const page = await network.openPage(context, browser, "#EUR-USD");
  await waitForText(page, "#pair-price", "1,325");
  network.pairs = network.pairs.slice(0, -1);
  network.formerPairs = ["EUR-USD"];
  network.committeeHash = "01".repeat(32);
  network.latestRound++;
  await page.locator("#pair-price.warning").waitFor();
  assert.equal(await page.textContent("#pair-price"), "Removed");
  await page.fill("#search", "EUR-USD");
  await waitForText(page, "#price-rows", /^EUR-USDRemoved$/);
  await page.evaluate(`location.hash = "JPY-USD"`);
  await waitForText(page, "#pair-price", "Not listed");
});

test("a link to the latest round clears the round field", async (context) => {
  const page = await new MockNetwork().openPage(context, browser, "#ETH-USD");
  await waitForText(page, "#pair-price", "1,325");
  await page.fill("#target", "1300");
  await page.press("#target", "Enter");
  await waitForText(page, "#pair-price", "1,300");
  await page.evaluate(`location.hash = "ETH-USD"`);
  await waitForText(page, "#pair-price", "1,325");
  assert.equal(await page.inputValue("#target"), "");
});

test("an alert that appears while the pointer is on the prices covers no round control, and moves no row", async (context) => {
  const network = new MockNetwork();
  const page = await network.openPage(context, browser);
  await waitForText(page, "#pair-price", "1,325");
  const row = page.locator("#price-rows tr").first();
  await row.hover();
  const rowTop = (await row.boundingBox())?.y ?? NaN;
  network.uncountedIndexes = [1, 2, 3];
  network.latestRound++;
  await page.locator("#banner .warning").waitFor();
  const [alert, field] = [await page.locator("#banner p").last().boundingBox(), await page.locator("#target").boundingBox()];
  assert.ok(alert && field && alert.y + alert.height <= field.y, "the alert covers the round field");
  assert.equal(Math.round((await row.boundingBox())?.y ?? 0), Math.round(rowTop));
});
