import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { launchBrowser, PHONE, waitForText } from "../support/browser.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();
const FIRST_ROW = "#price-rows tr:first-child";

/** Pair `T<round % 150>-USD` has the widest spread, so each round changes the first row. */
function createShiftingNetwork(): MockNetwork {
  const network = new MockNetwork();
  network.pairs = Array.from({ length: 150 }, (_, index) => `T${index}-USD`);
  network.getReport = (round, pair, memberIndex) => String(pair === `T${round % 150}-USD` ? 100 + memberIndex : 100);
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
    const page = await network.openPage(context, browser, "#?sort=spread", name === "touch" ? PHONE : {});
    await waitForText(page, FIRST_ROW, "T125-USD");
    await waitForText(page, "#chart-readout", "Round 1,325");
    const selectRow = await aimAtFirstRow(page);

    network.latestRound++;
    await waitForText(page, "#page-range", "order paused");
    await waitForText(page, FIRST_ROW, /T125-USD.*[^\d]0\.0 bps/);
    await selectRow();
    await waitForText(page, "#pair-name", "T125-USD");

    await page.getByRole("button", { name: "Spread" }).click();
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
  const page = await network.openPage(context, browser, "#?sort=spread");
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

test("Enter in the search opens the exact match, or else the first", async (context) => {
  const network = new MockNetwork();
  network.pairs = ["BTC-USD", "STETH-USD", "ETH-USD"];
  const page = await network.openPage(context, browser);
  await waitForText(page, "#health", "Live");
  for (const [text, pair] of Object.entries({ eth: "STETH-USD", "eth/usd": "ETH-USD" })) {
    await page.fill("#search", text);
    await page.keyboard.press("Enter");
    await waitForText(page, "#pair-name", new RegExp(`^${pair}$`));
  }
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
  for (let count = 0; count < 9; count++) await page.keyboard.press("Tab");
  assert.equal(await page.locator(":focus").getAttribute("id"), "chart");
});
