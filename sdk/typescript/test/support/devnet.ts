import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { promisify } from "node:util";

export interface DevnetNode {
  name: string;
  pid: number;
  api_url: string;
  home_directory: string;
}

export interface Devnet {
  directory: string;
  genesisFile: string;
  getNode: (name: string) => DevnetNode;
  runCommand: (...parameters: string[]) => Promise<string>;
  /** Proposes a committee with the flags `changes`, and approves it on the first three validators. */
  approveChange: (...changes: string[]) => Promise<void>;
}

const runFile = promisify(execFile);

/** Starts `oracle devnet` with `flags`, and waits for its first round. It builds the binary unless ORACLE_BINARY names one. */
export async function startDevnet(context: TestContext, flags: string): Promise<Devnet> {
  const directory = await mkdtemp(join(tmpdir(), "oracle-"));
  const binary = process.env.ORACLE_BINARY ?? join(directory, "oracle");
  if (process.env.ORACLE_BINARY === undefined) {
    await runFile("go", ["build", "-o", binary, "./cmd/oracle"], { cwd: new URL("../../../..", import.meta.url) });
  }
  const child = spawn(binary, ["devnet", "--dir", join(directory, "devnet"), ...flags.split(" ")], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exitEvent = once(child, "exit");
  context.after(async () => {
    child.kill("SIGINT");
    await exitEvent;
    await rm(directory, { recursive: true });
  });
  for await (const line of createInterface(child.stdout)) if (/^round \d+ verified/.test(line)) break;
  child.stdout.resume();

  const manifest = JSON.parse(await readFile(join(directory, "devnet/manifest.json"), "utf8")) as {
    genesis_file: string;
    nodes: DevnetNode[];
  };
  const runCommand = async (...parameters: string[]) => (await runFile(binary, parameters)).stdout;
  const getNode = (name: string) =>
    manifest.nodes.find((node) => node.name === name) ?? assert.fail(`manifest has no node ${name}`);
  const approveChange = async (...changes: string[]) => {
    const proposalFile = join(directory, `proposal-${Date.now()}.json`);
    await runCommand("committee", "propose", "--home", getNode("validator-0").home_directory, "--out", proposalFile, ...changes);
    // Each approval of a pair without a source waits for a timeout.
    const homeDirectories = [0, 1, 2].map((id) => getNode(`validator-${id}`).home_directory);
    await Promise.all(homeDirectories.map((home) => runCommand("committee", "approve", proposalFile, "--home", home)));
  };
  return { directory, genesisFile: manifest.genesis_file, getNode, runCommand, approveChange };
}
