export type { Average, Gap } from "./average.js";
export { OracleClient } from "./client.js";
export * from "./errors.js";
export type { ClientOptions, ReadOptions, RoundOptions, SubscribeOptions } from "./options.js";
export type { PairListing } from "./pairs.js";
export type { Rate, RateLeg } from "./rate.js";
export type { TrustedHeader } from "./schema.js";
export type { Price, Snapshot } from "./snapshot.js";
export type { LocalView } from "./view.js";
