import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { launchBrowser, PHONE, readRows, waitForText } from "../support/browser.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();
const FIRST_ROW = "#price-rows tr:first-child";

/** Pair `T<round % 150>-USD` has the widest bounds, so each round changes the first row. */
function createShiftingNetwork(): MockNetwork {
  const network = new MockNetwork();
  network.pairs = Array.from({ length: 150 }, (_, index) => `T${index}-USD`);
  network.getBounds = (round, pair) => [0, pair === `T${round % 150}-USD` ? 40 : 0, 0];
  return network;
}

async function findCenter(page: Page, selector: string): Promise<[number, number]> {
  await page.locator(selector).scrollIntoViewIfNeeded();
  const { x, y, width, height } = (await page.locator(selector).boundingBox()) ?? assert.fail(`${selector} is not visible`);
  return [x + width / 2, y + height / 2];
}

/** Each aims at the first row, and returns the function that selects it. */
const inputMethods: Record<string, (page: Page) => Promise<() => Promise<void>>> = {
  async keyboard(page) {
    await page.focus(`${FIRST_ROW} button`);
    return () => page.keyboard.press("Enter");
  },
  async mouse(page) {
    const position = await findCenter(page, FIRST_ROW);
    await page.mouse.move(...position);
    return () => page.mouse.click(...position);
  },
  async touch(page) {
    const position = await findCenter(page, FIRST_ROW);
    return () => page.touchscreen.tap(...position);
  },
};

for (const [name, aimAtFirstRow] of Object.entries(inputMethods)) {
  test(`a new round does not change the pair that the user aims at: ${name}`, async (context) => {
    const network = createShiftingNetwork();
    const page = await network.openPage(context, browser, "#?sort=bounds", name === "touch" ? PHONE : {});
    await waitForText(page, FIRST_ROW, "T125-USD");
    await waitForText(page, "#chart-readout", "Round 1,325");
    const selectRow = await aimAtFirstRow(page);

    network.latestRound++;
    await waitForText(page, "#page-range", "order paused");
    await waitForText(page, FIRST_ROW, /T125-USD.*±0 bps/);
    await selectRow();
    await waitForText(page, "#pair-name", "T125-USD");

    await page.getByRole("button", { name: "Bounds" }).click();
    await waitForText(page, FIRST_ROW, "T126-USD");
  });
}

test("an alert that appears or ends does not move the row under the pointer", async (context) => {
  const network = new MockNetwork();
  const page = await network.openPage(context, browser);
  await waitForText(page, "#health", "Live");
  const atRisk = { connected_weight: 7, missing_members: network.names.slice(7) };
  for (const [pair, status, label] of [
    ["SOL-USD", atRisk, "At risk"],
    ["ETH-USD", {}, "Live"],
  ] as const) {
    await page.mouse.move(0, 0);
    const position = await findCenter(page, `#price-rows tr:has-text("${pair}")`);
    await page.mouse.move(...position);
    network.status = status;
    await waitForText(page, "#health", label);
    await page.mouse.click(...position);
    await waitForText(page, "#pair-name", pair);
  }
});

test("the order follows the rounds while the user aims at no row", async (context) => {
  const network = createShiftingNetwork();
  const page = await network.openPage(context, browser, "#?sort=bounds");
  await waitForText(page, FIRST_ROW, "T125-USD");
  network.latestRound++;
  await waitForText(page, FIRST_ROW, "T126-USD");
});

test("a search without a match says so in its table", async (context) => {
  const page = await createShiftingNetwork().openPage(context, browser);
  await waitForText(page, "#health", "Live");
  await page.fill("#search", "zzz");
  await waitForText(page, "#price-scroller", "No pair matches.");
  assert.ok(await page.locator("#price-message").evaluate((message) => message.getBoundingClientRect().bottom < innerHeight));
  await page.fill("#member-search", "zzz");
  await waitForText(page, "#members .scroller", "No member matches.");
});

test("an exact symbol ranks first in a search, and Enter opens it under any order", async (context) => {
  for (const fragment of ["", "#?sort=bounds"]) {
    const network = new MockNetwork();
    network.pairs = ["BTC-USD", "BTC-USDT", "MEBUN-IDR", "STETH-USD", "USD-TRY", "UNIX-USD", "UNI-USD", "USDT-USD", "ETH-USD"];
    const page = await network.openPage(context, browser, fragment);
    await waitForText(page, "#health", "Live");
    for (const [text, expectedPairs] of Object.entries({
      usdt: ["USDT-USD", "BTC-USDT", "USD-TRY"],
      uni: ["UNI-USD", "UNIX-USD", "MEBUN-IDR"],
      "eth/usd": ["ETH-USD", "STETH-USD"],
    })) {
      await page.fill("#search", text);
      assert.deepEqual(await page.locator("#price-rows button").allInnerTexts(), expectedPairs);
      await page.keyboard.press("Enter");
      await waitForText(page, "#pair-name", new RegExp(`^${String(expectedPairs[0])}$`));
      await waitForText(page, "#reveal-heading", `Reveals for ${String(expectedPairs[0])}`);
    }
  }
});

test("a page without a fragment keeps its pair when a handover reorders the pairs", async (context) => {
  for (const pair of ["BTC-USD", "SOL-USD"]) {
    const network = new MockNetwork();
    network.pairs = [pair, "ETH-USD"];
    const page = await network.openPage(context, browser);
    await waitForText(page, "#pair-name", pair);
    Object.assign(network, { pairs: ["AAVE-USD", "ETH-USD", pair], committeeHash: "01".repeat(32), latestRound: 1326 });
    await waitForText(page, FIRST_ROW, "AAVE-USD");
    assert.equal(await page.innerText("#pair-name"), pair);
  }
});

test("each result shows its estimate, bounds, evidence age and reason", async (context) => {
  const network = new MockNetwork();
  network.pairs = ["BTC-USD", "ETH-USD", "SOL-USD", "EUR-USD", "XRP-USD"];
  network.closedPairs = ["EUR-USD"];
  network.getReport = (_, pair) => (pair === "XRP-USD" ? undefined : "100");
  network.getBounds = (round, pair) =>
    pair === "SOL-USD" ? [10, 255, 255] : pair === "ETH-USD" && round > 1320 ? [150, 100, 121] : [50, 50, 3];
  const page = await network.openPage(context, browser);
  await waitForText(page, "#change-detail", "round 1,205");
  assert.deepEqual(await readRows(page, "#price-rows tr"), [
    ["BTC-USD", "100", "0.000%", "±50 bps", "3 s", "0.0 bps"],
    ["ETH-USD", "≈ 100", "0.000%", "±200 bps", "2 min", ""],
    ["SOL-USD", "≈ 100", "0.000%", "None", "Unknown", ""],
    ["EUR-USD", "Market closed", "", "", "", ""],
    ["XRP-USD", "No sources", "", "", "", ""],
  ]);
  await waitForText(page, "#priced-detail", "Market closed: 1 · No sources: 1 · Too uncertain: 2");
  await waitForText(page, "#banner", "No price for 3 of 5 pairs. No sources: XRP-USD. Too uncertain: ETH-USD, SOL-USD.");

  for (const [pair, price, detail] of [
    ["BTC-USD", "100", "Bounds 99.502487 to 100.5 · evidence age 3 s"],
    ["EUR-USD", "No price", "Market closed · last priced in round 1,000"],
    ["SOL-USD", "No price", "Too uncertain · estimate 100 · lower bound 99.900099, no upper bound · evidence age unknown"],
    ["ETH-USD", "No price", "Too uncertain · estimate 100 · bounds 98.039215 to 101 · evidence age 2 min"],
  ] as const) {
    await page.evaluate(`location.hash = "${pair}"`);
    await waitForText(page, "#pair-detail", detail);
    assert.equal(await page.innerText("#pair-price"), price);
  }
  await waitForText(page, "#chart-readout", "≈ 100 ±200 bps");
  const counts = await Promise.all(["median", "estimate", "no-price"].map((name) => page.locator(`#chart .${name}`).count()));
  assert.deepEqual(counts, [1, 1, 5]);
});

test("the rows are one Tab stop, and the arrow keys keep the focused row below the headings", async (context) => {
  const page = await createShiftingNetwork().openPage(context, browser);
  await waitForText(page, "#chart-readout", "Round 1,325");
  await page.focus("#search");
  for (const key of ["ArrowDown", "End", "PageUp", "PageUp"]) await page.keyboard.press(key);
  for (let index = 78; index > 55; index--) {
    await page.keyboard.press("ArrowUp");
    const visibleText = await page.locator(":focus").evaluate((button) => {
      const { left, top } = button.getBoundingClientRect();
      return document.elementFromPoint(left + 1, top + 1)?.textContent;
    });
    assert.equal(visibleText, `T${index}-USD`);
  }

  await page.focus("#search");
  for (let count = 0; count < 10; count++) await page.keyboard.press("Tab");
  assert.equal(await page.locator(":focus").getAttribute("id"), "chart");
});
