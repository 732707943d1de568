import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, waitForText } from "../support/browser.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();
const MIN_CONTRAST = 4.5;

/** Runs in the page, and returns each visible text with its WCAG contrast. A canvas composites the translucent colors. */
const MEASURE_CONTRASTS = `{
  const canvas = document.createElement("canvas").getContext("2d", { willReadFrequently: true });
  const paintColor = (color, opacity) => {
    canvas.globalAlpha = opacity;
    canvas.fillStyle = color;
    canvas.fillRect(0, 0, 1, 1);
    const channels = Array.from(canvas.getImageData(0, 0, 1, 1).data, (value) => value / 255);
    const [red, green, blue] = channels.map((value) => (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4));
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
  };
  const listStyles = (element) => (element ? [...listStyles(element.parentElement), getComputedStyle(element)] : []);

  [...document.querySelectorAll("body :not(:disabled, [aria-disabled=true], svg *)")]
    .filter((element) => element.checkVisibility() && element.firstChild?.nodeValue?.trim())
    .map((element) => {
      const styles = listStyles(element);
      const background = styles.map((style) => paintColor(style.backgroundColor, 1)).at(-1);
      const text = paintColor(styles.at(-1).color, styles.reduce((opacity, style) => opacity * style.opacity, 1));
      return [element.textContent, Math.max(text / background, background / text)];
    });
}`;

const states = { Live: {}, "At risk": { connected_weight: 7, missing_members: ["validator-1"] }, Stale: { stale: true } };

for (const colorScheme of ["light", "dark"] as const) {
  test(`every text has a contrast of ${MIN_CONTRAST}:1, also that of outdated values: ${colorScheme}`, async (context) => {
    const network = new MockNetwork();
    const page = await network.openPage(context, browser, "", { colorScheme });
    await waitForText(page, "#member-rows", "bps");
    for (const [label, status] of Object.entries(states)) {
      network.status = status;
      await waitForText(page, "#health", label);
      const contrasts = await page.evaluate<[string, number][]>(MEASURE_CONTRASTS);
      assert.ok(contrasts.length > 50, `${contrasts.length} texts were measured`);
      assert.deepEqual(
        contrasts.filter(([, contrast]) => !(contrast >= MIN_CONTRAST)),
        [],
      );
    }
  });
}
