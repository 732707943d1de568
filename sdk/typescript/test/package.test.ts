import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

function readManifest(path: string): Record<string, unknown> {
  return JSON.parse(readFileSync(new URL(path, import.meta.url), "utf8")) as Record<string, unknown>;
}

// npm installs a Git URL from the manifest at the repository's root.
test("the root manifest describes the same package", () => {
  const root = readManifest("../../../package.json");
  const sdk = readManifest("../package.json");
  for (const field of ["name", "version", "license", "engines", "dependencies"]) {
    assert.deepEqual(root[field], sdk[field], field);
  }
});
