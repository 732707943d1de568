/** Base class of every failure that the network or an endpoint causes. Invalid arguments throw TypeError or RangeError. */
export abstract class OracleError extends Error {
  abstract readonly code:
    | "no_price"
    | "stale"
    | "future"
    | "skipped"
    | "unknown"
    | "truncated"
    | "unsupported_format"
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

/** Certified: the first round is later than the requested time. */
export class BeforeFirstRoundError extends OracleError {
  readonly code = "before_first_round";
}

/**
 * Certified: a restart has dropped the rounds after `baseRound`, and the client had verified one of them. Latest reads go on.
 * Subscriptions and reads of history throw this until `acknowledgeTruncation(restart)`.
 */
export class TruncatedError extends OracleError {
  readonly code = "truncated";
  constructor(
    readonly baseRound: number,
    /** The round number of the restart. */
    readonly restart: number,
    /** The newest dropped round that the client had verified. */
    readonly lostRound: number,
  ) {
    super(`the restart of round ${restart} has truncated rounds ${baseRound + 1} to ${lostRound}`);
  }
}

/** Certified: a restart has lost the round, or its certificate. Unlike a skipped round, it may have been published. */
export class UnknownError extends OracleError {
  readonly code = "unknown";
  constructor(
    readonly round: number,
    /** The first round after the restart. Undefined if the cause is a base whose certificate no endpoint has supplied. */
    readonly nextRound: number | undefined,
  ) {
    super(`round ${round} is unknown since a restart of the network`);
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

/** A NotListedError for a pair that was listed before. */
export class DelistedError extends NotListedError {
  override readonly code = "delisted";
}

/** The root of trust (the newest verified round, or else the genesis file) is older than `maxCheckpointAgeMs`. */
export class CheckpointExpiredError extends OracleError {
  readonly code = "checkpoint_expired";
}

/** An uncertified failure of one endpoint. The client fails over, and throws it only if every endpoint fails. */
export abstract class EndpointError extends OracleError {}

/** Malformed or forged data, or data of another network. */
export class UnverifiableError extends EndpointError {
  readonly code = "unverifiable";
}

/** An answer or a checkpoint claims a format that is newer than this SDK. Upgrade the SDK. */
export class UnsupportedFormatError extends EndpointError {
  readonly code = "unsupported_format";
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
