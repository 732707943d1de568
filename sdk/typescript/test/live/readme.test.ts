import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { cp, mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { startDevnet } from "../support/devnet.js";

const runFile = promisify(execFile);
const PACKAGE_URL = new URL("../../", import.meta.url);
const PACKAGE_SOURCES = ["package.json", "package-lock.json", ".npmrc", "tsconfig.json", "tsconfig.build.json", "src"];
const LOG_LISTING = '$& console.log("listed:", snapshot.isListed("EUR-USD"));';

const readme = await readFile(new URL("README.md", PACKAGE_URL), "utf8");
const snippets = Array.from(readme.matchAll(/^```\w+\n(.*?)^```/gms), ([, text]) => text ?? "");

/** Starts a program, and returns a function that consumes its output up to a line that matches. */
function startProgram(context: TestContext, directory: string, parameters: string[]) {
  const child = spawn(process.execPath, parameters, { cwd: directory });
  const exitEvent = once(child, "exit");
  context.after(async () => {
    child.kill();
    await exitEvent;
  });
  const streams = {
    stdout: createInterface(child.stdout)[Symbol.asyncIterator](),
    stderr: createInterface(child.stderr)[Symbol.asyncIterator](),
  };
  return async (pattern: RegExp, streamName: keyof typeof streams = "stdout") => {
    for (;;) {
      const line = await streams[streamName].next();
      assert.ok(!line.done, `the program exited before a line that matches ${String(pattern)}`);
      if (pattern.test(line.value)) return;
    }
  };
}

test("every snippet of the README runs", { timeout: 600_000 }, async (context) => {
  const [installation = "", engine = "", singleRead = "", ...untestedSnippets] = snippets;
  assert.deepEqual(untestedSnippets, []);
  const devnet = await startDevnet(context, "--validators 4 --pairs 21 --epoch-rounds 4 --period 500ms");
  const gateway = devnet.getNode("gateway-0");

  const sourceDirectory = join(devnet.directory, "source");
  const projectDirectory = join(devnet.directory, "project");
  for (const name of PACKAGE_SOURCES) await cp(new URL(name, PACKAGE_URL), join(sourceDirectory, name), { recursive: true });
  await mkdir(projectDirectory);
  await writeFile(join(projectDirectory, "package.json"), "{}");
  await cp(devnet.genesisFile, join(projectDirectory, "genesis.json"));
  const env = { ...process.env, PROJECT: projectDirectory, npm_config_prefer_offline: "true", npm_config_audit: "false" };
  await runFile("bash", ["-ec", installation], { cwd: sourceDirectory, env });

  await writeFile(join(projectDirectory, "read.mjs"), singleRead);
  await writeFile(join(projectDirectory, "engine.mjs"), engine.replace("round = snapshot.round;", LOG_LISTING));

  await context.test("the single read prints a price", async (readContext) => {
    await startProgram(readContext, projectDirectory, ["read.mjs", gateway.api_url])(/countedWeight: \d+/);
  });

  await context.test("the engine starts without a checkpoint, and a delisted pair shields no account", async (runContext) => {
    const waitForLine = startProgram(runContext, projectDirectory, ["engine.mjs", gateway.api_url]);
    await waitForLine(/^\d+ insolvent liquidate$/);
    await devnet.approveChange("--remove-pair", "EUR-USD");
    await waitForLine(/^listed: false$/);
    await waitForLine(/^\d+ insolvent liquidate$/);
    await waitForLine(/^\d+ healthy keep$/);
  });

  await context.test("the engine restarts from its checkpoint, and survives a failed save and a halt", async (runContext) => {
    assert.match(await readFile(join(projectDirectory, "checkpoint.json"), "utf8"), /"terms"/);
    await rm(join(projectDirectory, "checkpoint.new"), { force: true });
    await mkdir(join(projectDirectory, "checkpoint.new"));
    const waitForLine = startProgram(runContext, projectDirectory, ["engine.mjs", gateway.api_url]);
    await waitForLine(/EISDIR/, "stderr");
    await waitForLine(/^\d+ insolvent liquidate$/);

    process.kill(gateway.pid, "SIGSTOP");
    await waitForLine(/^engine paused: stale$/).finally(() => process.kill(gateway.pid, "SIGCONT"));
    await waitForLine(/^\d+ healthy keep$/);
  });
});
