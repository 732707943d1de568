import type { Average } from "../chain/average.js";
import type { TrustedHeader } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";

/** Base class of every failure that the network or an endpoint causes. Invalid arguments throw TypeError or RangeError. */
export abstract class OracleError extends Error {
  abstract readonly code:
    | "no_price"
    | "stale"
    | "future"
    | "skipped"
    | "before_first_round"
    | "incomplete"
    | "fork"
    | "unknown_pair"
    | "delisted"
    | "unverifiable"
    | "not_published"
    | "pruned"
    | "unavailable"
    | "checkpoint_expired";
}

/** Certified: too few members priced the pair in this round. */
export class NoPriceError extends OracleError {
  readonly code = "no_price";
  constructor(
    readonly pair: string,
    readonly round: number,
    readonly timestampMs: number,
  ) {
    super(`pair ${pair} has no price in round ${round}`);
  }
}

/** Certified, but older than two periods plus the tolerated clock skew. `snapshot` holds the stale round. */
export class StaleError extends OracleError {
  readonly code: "stale" | "future" = "stale";
  constructor(
    readonly snapshot: Snapshot,
    readonly ageMs: number,
    message = `round ${snapshot.round} is stale: its age is ${ageMs} ms`,
  ) {
    super(message);
  }
}

/** A StaleError with a negative age: the local clock is too slow to tell whether the round is fresh. */
export class FutureError extends StaleError {
  override readonly code = "future";
  constructor(snapshot: Snapshot, ageMs: number) {
    super(snapshot, ageMs, `round ${snapshot.round} is in the future, with an age of ${ageMs} ms: check the local clock`);
  }
}

/** Certified: the first round is later than the requested time. */
export class BeforeFirstRoundError extends OracleError {
  readonly code = "before_first_round";
}

/** Certified: the pair had no price in part of the window. `average` covers the rest, and lists the gaps. */
export class GapError extends OracleError {
  readonly code = "incomplete";
  constructor(readonly average: Average) {
    super(`pair ${average.pair} has a price for ${average.coveredMs} ms of the window of ${average.toMs - average.fromMs} ms`);
  }
}

/** Two certified headers contradict each other. Store both as evidence: the client fails every later read. */
export class ForkError extends OracleError {
  readonly code = "fork";
  constructor(
    readonly trusted: TrustedHeader,
    readonly conflicting: TrustedHeader,
    reason: string,
  ) {
    super(
      `fork: round ${conflicting.round} at height ${conflicting.height} contradicts ` +
        `verified round ${trusted.round} at height ${trusted.height}: ${reason}`,
    );
  }
}

/** Certified: the round was never published. */
export class SkippedError extends OracleError {
  readonly code = "skipped";
  constructor(
    readonly round: number,
    readonly nextRound: number,
  ) {
    super(`round ${round} was skipped: the next published round is ${nextRound}`);
  }
}

/** Certified: the round's committee does not list the pair. */
export class NotListedError extends OracleError {
  readonly code: "unknown_pair" | "delisted" = "unknown_pair";
  constructor(
    readonly pair: string,
    readonly round: number,
  ) {
    super(`pair ${pair} is not listed in round ${round}`);
  }
}

/** A NotListedError for a pair that was listed before. Only the endpoint may attest the earlier listing. */
export class DelistedError extends NotListedError {
  override readonly code = "delisted";
}

/** The root of trust (the newest verified round, or else the genesis file) is older than `maxCheckpointAgeMs`. */
export class CheckpointExpiredError extends OracleError {
  readonly code = "checkpoint_expired";
}

/** An uncertified failure of one endpoint. The client fails over, and throws it only if every endpoint fails. */
export abstract class EndpointError extends OracleError {}

/** Malformed, forged or replayed data, or data of another network. */
export class UnverifiableError extends EndpointError {
  readonly code = "unverifiable";
}

/** The endpoint does not have the round yet. */
export class NotPublishedError extends EndpointError {
  readonly code = "not_published";
}

/** The endpoint no longer has the round. */
export class PrunedError extends EndpointError {
  readonly code = "pruned";
  /** The first round of the endpoint, if it has named one. It is unverified. */
  nextRound: number | undefined;
}

/** The endpoint is unreachable, behind or overloaded, or refused the request with `apiCode`. */
export class UnavailableError extends EndpointError {
  readonly code = "unavailable";
  apiCode: string | undefined;
}
