import assert from "node:assert/strict";
import type { TestContext } from "node:test";

/** Passes while an open bug of journal/bugs.md shows. `violation` is the broken promise that the test has observed, if any. */
export function expectFailure(context: TestContext, bugId: string, violation: string | undefined): void {
  assert.ok(violation, `${bugId} no longer shows: make this a regression test, and update README.md and journal/bugs.md`);
  context.diagnostic(`expected failure ${bugId}: ${violation}`);
}
