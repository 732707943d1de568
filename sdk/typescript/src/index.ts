export { OracleClient } from "./client.js";
export type { ClientOptions, ReadOptions, RoundOptions, SubscribeOptions } from "./client.js";
export * from "./errors.js";
export type { Price, Snapshot } from "./snapshot.js";
