import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { after } from "node:test";
import { type Browser, chromium, type Page } from "playwright-core";

/** Launches the browser that CHROMIUM names, or `chromium` on PATH, until the end of the calling test or file. */
export async function launchBrowser(): Promise<Browser> {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath =
    process.env.CHROMIUM ?? candidates.find(existsSync) ?? assert.fail("chromium is not on PATH, and CHROMIUM is unset");
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  after(() => browser.close());
  return browser;
}

export const PHONE = { viewport: { width: 360, height: 740 }, hasTouch: true, isMobile: true };

export const waitForText = (page: Page, selector: string, hasText: string | RegExp) =>
  page.locator(selector, { hasText }).first().waitFor();

/** Returns the cell texts of the rows that match `selector`, without digit grouping. */
export async function readRows(page: Page, selector: string): Promise<string[][]> {
  return (await page.locator(selector).allInnerTexts()).map((row) => row.replaceAll(",", "").split("\t"));
}
