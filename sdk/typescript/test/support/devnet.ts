import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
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
  /** Stops every process, and resumes the network with the current release. */
  resume: (downtimeMs: number) => Promise<void>;
  runCommand: (...parameters: string[]) => Promise<string>;
  /** Proposes a committee with the flags `changes`, and approves it on the first three validators. */
  approveChange: (...changes: string[]) => Promise<void>;
}

const runFile = promisify(execFile);

const REPOSITORY_URL = new URL("../../../..", import.meta.url);

/** Returns the binary of the commit `release`, or else of the working tree. ORACLE_BINARY saves the build of the latter. */
async function buildBinary(directory: string, release?: string): Promise<string> {
  if (release === undefined && process.env.ORACLE_BINARY !== undefined) return process.env.ORACLE_BINARY;
  const outputDirectory = join(directory, release ?? "current");
  await mkdir(outputDirectory);
  if (release !== undefined)
    await runFile("sh", ["-ec", 'git archive "$0" | tar -x -C "$1"', release, outputDirectory], { cwd: REPOSITORY_URL });
  const binary = join(outputDirectory, "oracle");
  const cwd = release === undefined ? REPOSITORY_URL : outputDirectory;
  await runFile("go", ["build", "-buildvcs=false", "-trimpath", "-o", binary, "./cmd/oracle"], { cwd });
  return binary;
}

/** Starts `oracle devnet` with `flags`, and waits for its first round. By default it runs the current release. */
export async function startDevnet(context: TestContext, flags: string, release?: string): Promise<Devnet> {
  const directory = await mkdtemp(join(tmpdir(), "oracle-"));
  const currentBinary = await buildBinary(directory);
  let binary = release === undefined ? currentBinary : await buildBinary(directory, release);
  let stopProcesses = (): Promise<unknown> => Promise.resolve();
  context.after(async () => {
    await stopProcesses();
    await rm(directory, { recursive: true });
  });
  const startProcesses = async (...parameters: string[]) => {
    const child = spawn(binary, ["devnet", "--dir", join(directory, "devnet"), ...parameters], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const exitEvent = once(child, "exit");
    stopProcesses = () => {
      child.kill("SIGINT");
      return exitEvent;
    };
    for await (const line of createInterface(child.stdout)) if (/^round \d+ verified/.test(line)) break;
    assert.ok(!child.stdout.readableEnded, "the devnet exited before its first round");
    child.stdout.resume();
    const text = await readFile(join(directory, "devnet/manifest.json"), "utf8");
    return JSON.parse(text) as { genesis_file: string; nodes: DevnetNode[] };
  };

  let manifest = await startProcesses(...flags.split(" "));
  const resume = async (downtimeMs: number) => {
    await stopProcesses();
    await setTimeout(downtimeMs);
    binary = currentBinary;
    manifest = await startProcesses();
  };
  const runCommand = async (...parameters: string[]) => (await runFile(binary, parameters)).stdout;
  const getNode = (name: string) =>
    manifest.nodes.find((node) => node.name === name) ?? assert.fail(`manifest has no node ${name}`);
  const approveChange = async (...changes: string[]) => {
    const proposalFile = join(directory, `proposal-${Date.now()}.json`);
    const proposerHome = getNode("validator-0").home_directory;
    // The added pairs have no sources. Earlier releases lack the flag, and add no pair here.
    const force = changes.includes("--add-pair") ? ["--force"] : [];
    await runCommand("committee", "propose", ...force, "--home", proposerHome, "--out", proposalFile, ...changes);
    const homeDirectories = [0, 1, 2].map((id) => getNode(`validator-${id}`).home_directory);
    await Promise.all(homeDirectories.map((home) => runCommand("committee", "approve", ...force, proposalFile, "--home", home)));
  };
  return { directory, genesisFile: manifest.genesis_file, getNode, resume, runCommand, approveChange };
}
