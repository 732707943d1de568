export type { Average, Gap } from "./chain/average.js";
export { OracleClient } from "./client.js";
export * from "./util/errors.js";
export type { ClientOptions, ReadOptions, RoundOptions, SubscribeOptions } from "./options.js";
export type { PairListing } from "./failover/pairs.js";
export type { Rate, RateLeg } from "./chain/rate.js";
export type { TrustedHeader } from "./chain/schema.js";
export type { Price, Snapshot } from "./trust/snapshot.js";
export type { LocalView } from "./view.js";
