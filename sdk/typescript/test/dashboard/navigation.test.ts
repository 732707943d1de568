import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { launchBrowser, PHONE, readRows, waitForText } from "../support/browser.js";
import { sendError } from "../support/mock-node.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();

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
    await waitForText(view, "#round-detail", "2027-01-08 00:10:00 UTC");
    await waitForText(view, "#round-age", "10 h ago");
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

test("a time opens the newest round at that time, and a bad target leaves the shown round", async (context) => {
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
  for (const text of ["2027-02-30", "0", "1e3", "<b>", "25:00", "11:39 +99", "UTC"]) {
    await openTarget(page, text, `“${text}” is neither a round`);
    assert.equal(await page.locator("body:not(.empty) #round").innerText(), "29");
  }
  await openTarget(page, "1,326", "not published yet");
  assert.equal(await page.locator("body.empty").count(), 1);
  network.latestRound++;
  await waitForText(page, "#navigation-note", "Holding round 1,326.");
});

test("the time that the page shows for a round opens that round", async (context) => {
  const network = new MockNetwork();
  network.timestampOffsetMs = 350;
  const page = await network.openPage(context, browser, "#?round=20");
  await waitForText(page, "#round", "20");
  await openTarget(page, await page.innerText("#round-detail"), "Holding round 20, the newest at 2027-01-08 00:10:00.350 UTC.");
});

test("times are accepted as people type and link them", async (context) => {
  const network = new MockNetwork();
  const page = await network.openPage(context, browser, "", { timezoneId: "Asia/Tokyo" });
  await waitForText(page, "#health", "Live");
  for (const [text, expectedTime] of [
    ["10:39", "2027-01-08 10:39:00"],
    ["9:39:38 UTC", "2027-01-08 09:39:38"],
    ["2027-01-08 11:39:38 +0100", "2027-01-08 10:39:38"],
    ["03:00-05", "2027-01-08 08:00:00"],
    [String(network.getTimeMs(20) + 1), "2027-01-08 00:10:00.001"],
    [String(network.getTimeMs(40) / 1000), "2027-01-08 00:20:00"],
    ["23:59", "2027-01-07 23:59:00"], // The node's clock is at 11:02.
  ] as const) {
    await openTarget(page, text, `${expectedTime} UTC`);
  }

  for (const time of ["2027-01-08T01:10:00+01:00", "2027-01-08T01:10:00%2B01:00", "2027-01-08+00:10"]) {
    const linkedPage = await network.openPage(context, browser, `#?time=${time}`);
    await waitForText(linkedPage, "#navigation-note", "Holding round 20,");
  }
  await page.evaluate('location.hash = "#?time=noon"');
  await waitForText(page, "#navigation-note", "“noon” is neither a round");
  await waitForText(page, "body:not(.empty) #round", "1,325");
});

test("ten quick steps on a slow link move ten rounds, and never blank the cards", async (context) => {
  const network = new MockNetwork();
  network.latencyMs = 200;
  const page = await network.openPage(context, browser);
  await waitForText(page, "#health", "Live");
  await page.evaluate(`new MutationObserver(() => (window.wasEmpty ||= document.body.classList.contains("empty")))
    .observe(document.body, { attributes: true })`);

  await page.click("#previous-round", { clickCount: 10, delay: 40 });
  await waitForText(page, "#navigation-note", "Holding round 1,315.");
  await page.click("#next-round", { clickCount: 7 });
  await waitForText(page, "#reveal-detail", "Round 1,322 ");
  assert.equal(await page.evaluate("window.wasEmpty"), false);
});

test("a longer history of a held round equals that of a reload", async (context) => {
  const page = await new MockNetwork().openPage(context, browser, "#?round=20");
  await page.locator("#chart[aria-valuemax='60']").waitFor();
  await page.selectOption("#history-length", "240");
  await page.locator("#chart[aria-valuemin='1'][aria-valuemax='240']").waitFor();
  await page.reload();
  await page.locator("#chart[aria-valuemin='1'][aria-valuemax='240']").waitFor();
});

test("a link to a pair shows its price and chart on a phone's first screen", async (context) => {
  const page = await new MockNetwork().openPage(context, browser, "#SOL-USD", PHONE);
  await waitForText(page, "#chart-readout", "Round 1,325");
  const bottom = await page.locator("#chart").evaluate((chart) => chart.getBoundingClientRect().bottom);
  assert.ok(bottom <= PHONE.viewport.height, `the chart ends at ${bottom} px`);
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
  // The tap lands on the line, whose first point is at its bottom left.
  const line = (await page.locator("#chart .median").boundingBox()) ?? assert.fail("the chart has no line");
  await page.touchscreen.tap(line.x + 1, line.y + line.height - 1);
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
    await waitForText(page, "#member-rows tr:nth-child(2)", /node-59.*1e\+17×1e\+26/);
    await waitForText(page, "#price-rows tr", /SHIB-BTC8\.8418143e-10/);
    assert.equal(await page.locator("#price-rows td:visible").count(), name === "desktop" ? 12 : 8);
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
