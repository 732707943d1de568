import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { launchBrowser, readRows, waitForText } from "../support/browser.js";
import { sendError } from "../support/mock-node.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();
const PHONE = { viewport: { width: 360, height: 740 }, hasTouch: true, isMobile: true };

async function openTarget(page: Page, text: string, expectedNote: string | RegExp): Promise<void> {
  await page.fill("#target", text);
  await page.keyboard.press("Enter");
  await waitForText(page, "#navigation-note", expectedNote);
}

test("a past round can be entered, held and linked, with its reveals and date", async (context) => {
  const network = new MockNetwork();
  network.getReport = (round, _, memberIndex) => String(memberIndex === 4 ? 2 * round : round);
  const page = await network.openPage(context, browser, "#ETH-USD");
  await openTarget(page, " 20 ", "Holding round 20.");
  network.latestRound++;
  // The linked round arrives before the latest one.
  network.intercept = ({ pathname }, response) => pathname.startsWith("/v1/rounds/") && sendError(response, 503, "overloaded");
  const linkedPage = await network.openPage(context, browser, new URL(page.url()).hash);
  await waitForText(linkedPage, "#chart-readout", "Round 20 ");
  network.intercept = () => false;
  for (const view of [linkedPage, page]) {
    await waitForText(view, "#member-rows tr:first-child", /validator-4.*40\+100\.0%/);
    await waitForText(view, "#round-detail", "2027-01-08 00:10:00 UTC · 10 h ago");
    await waitForText(view, "#chart-readout", "Round 20 ");
    await view.locator("#chart[aria-valuemax='60']").waitFor({ state: "attached" });
    await waitForText(view, "#health", "Held");
    assert.equal(await view.innerText("#pair-name"), "ETH-USD");
  }
  await page.click("#hold");
  await waitForText(page, "#round", "1,326");
  await page.goBack();
  await waitForText(page, "#pair-price", /^20$/);
});

test("a time opens the newest round at that time, and a bad target shows no round", async (context) => {
  const network = new MockNetwork();
  network.skippedRounds = [30, 31];
  const page = await network.openPage(context, browser, "", { timezoneId: "Asia/Tokyo" });
  await openTarget(page, "2027-01-08 00:10:29", "Holding round 20, the newest at 2027-01-08 00:10:29 UTC.");
  assert.equal(new URL(page.url()).hash, "#?time=2027-01-08T00:10:29Z");
  await openTarget(page, "2027-01-08T02:15:40+02:00", "Holding round 29,");
  await openTarget(page, "2020-01-01", "No round precedes");
  await openTarget(page, "2030-01-01 00:00 UTC", /round 1,325.*so far/);
  await openTarget(page, "30", "Round 30 was skipped. Holding round 32.");
  await page.click("#previous-round");
  await waitForText(page, "#navigation-note", "Holding round 29.");
  for (const text of ["2027-02-30", "0", "1e3", "<b>"]) {
    await openTarget(page, text, `“${text}” is neither a round`);
    assert.equal(await page.locator("body.empty").count(), 1);
  }
  await openTarget(page, "1,326", "not published yet");
  network.latestRound++;
  await waitForText(page, "#navigation-note", "Holding round 1,326.");
});

test("the keyboard reaches every round of the chart, and sorts and selects pairs", async (context) => {
  const page = await new MockNetwork().openPage(context, browser, "#?history=1000");
  await page.locator("#chart[aria-valuemin='326']").waitFor();
  await page.focus("#price-rows tr:last-child button");
  await page.keyboard.press("Enter");
  await waitForText(page, "#pair-name", "EUR-USD");
  await page.locator("#chart .median").waitFor({ state: "attached" });
  for (const key of ["Tab", "Tab", "Home", "PageDown", "ArrowRight", "ArrowRight", "ArrowLeft"]) await page.keyboard.press(key);
  await waitForText(page, "#chart-readout", "Round 347 ");
  await page.keyboard.press("Enter");
  await waitForText(page, "#reveal-detail", "Round 347 ");
  for (const key of ["ArrowRight", "Enter"]) await page.keyboard.press(key);
  await waitForText(page, "#reveal-detail", "Round 348 ");
  await page.focus("#next-round");
  for (const round of [349, 350]) {
    await page.keyboard.press("Space");
    await waitForText(page, "#navigation-note", `Holding round ${round}.`);
  }
  await page.getByRole("button", { name: "Spread" }).press("Enter");
  await waitForText(page, "th[aria-sort=descending]", "Spread");
});

test("a tap holds a round of the chart, and the buttons step from it", async (context) => {
  const page = await new MockNetwork().openPage(context, browser, "", PHONE);
  await page.locator("#chart[aria-valuemin='1266']").waitFor();
  await page.tap("#chart", { position: { x: 3, y: 80 } });
  await waitForText(page, "#reveal-detail", "Round 1,266 ");
  await page.tap("#next-round");
  await waitForText(page, "#reveal-detail", "Round 1,267 ");
  await page.tap("#hold");
  await waitForText(page, "#reveal-detail", "Round 1,325 ");
});

test("pairs sort by their move over a chosen window, and by spread", async (context) => {
  const network = new MockNetwork();
  network.pairs = Array.from({ length: 400 }, (_, index) => `T${index}-USD`);
  const fallenPairs = network.pairs.slice(300, 308);
  network.getReport = (round, pair, memberIndex) => {
    if (pair === "T399-USD") return String(100 + memberIndex);
    if (pair === "T200-USD") return round > 1324 ? "101" : "100";
    return round > 1300 && fallenPairs.includes(pair) ? "70" : "100";
  };
  const page = await network.openPage(context, browser);
  await page.getByRole("button", { name: "Change" }).click();
  await waitForText(page, "#price-rows tr:first-child", "T300-USD");
  const rows = (await readRows(page, "#price-rows tr")).map(([pair, , change]) => [pair, change]);
  assert.deepEqual(rows.slice(0, 9), [...fallenPairs.map((pair) => [pair, "−30.0%"]), ["T200-USD", "+1.000%"]]);
  await page.selectOption("#change-length", { label: "5 min" });
  await waitForText(page, "#price-rows tr:first-child", "T200-USD");
  await waitForText(page, "#change-detail", "since round 1,315");
  await page.getByRole("button", { name: "Spread" }).click();
  await waitForText(page, "#price-rows tr:first-child", /T399-USD.*291\.3 bps/);
});

test("links and searches accept a pair as people type it", async (context) => {
  const page = await new MockNetwork().openPage(context, browser);
  for (const [fragment, pair, price] of [
    ["ETHUSD", "ETH-USD", "1,325"],
    ["DOGEUSD", "DOGEUSD", "Not listed"],
    ["ETH%2FUSD", "ETH-USD", "1,325"],
    ["%E0%", "\uFFFD%", "Not listed"],
    ["sol/usd", "SOL-USD", "1,325"],
    ["doge-usd", "DOGE-USD", "Not listed"],
  ] as const) {
    await page.evaluate(`location.hash = ${JSON.stringify(fragment)}`);
    await waitForText(page, "#pair-name", pair);
    assert.equal(await page.innerText("#pair-price"), price);
  }
  for (const text of ["eth usd", " ETH/USD", "ethusd"]) {
    await page.fill("#search", text);
    assert.deepEqual(await page.locator("#price-rows button").allInnerTexts(), ["ETH-USD"]);
  }
});

for (const [name, options] of Object.entries({ phone: PHONE, tablet: { viewport: { width: 920, height: 700 } }, desktop: {} })) {
  test(`long names, 60 members, tiny prices and absurd reports stay legible: ${name}`, async (context) => {
    const network = new MockNetwork();
    network.names = Array.from({ length: 60 }, (_, index) => `${"institutional-staking-".repeat(2)}frankfurt-node-${index}`);
    network.pairs = ["SHIB-BTC", `${"A".repeat(20)}-${"B".repeat(20)}`];
    network.status = { role: "validator", member_name: network.names[1] };
    network.getReport = (_, __, memberIndex) => (memberIndex === 59 ? "100000000000000000" : "0.00000000088418143");
    const page = await network.openPage(context, browser, "", options);
    await waitForText(page, "#member-rows tr:first-child", /node-59.*1e\+17×1e\+26/);
    await waitForText(page, "#price-rows tr", /SHIB-BTC8\.8418143e-10/);
    assert.equal(await page.locator("#price-rows td:visible").count(), 8);
    const overflowingCount = await page
      .locator("html, .scroller, td:first-child")
      .evaluateAll((elements) => elements.filter((element) => element.scrollWidth > element.clientWidth).length);
    assert.equal(overflowingCount, 0);
    await page.fill("#member-search", "NODE-42");
    assert.deepEqual(
      (await readRows(page, "#member-rows tr")).map(([memberName]) => memberName),
      [network.names[42]],
    );
  });
}
