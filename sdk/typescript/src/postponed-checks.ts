import type { Endpoint } from "./endpoint.js";
import { UnavailableError } from "./errors.js";
import type { TrustedHeader } from "./schema.js";

const MAX_CHECK_COUNT = 1024;

interface PostponedCheck {
  trusted: TrustedHeader;
  answeredBy: Set<Endpoint>;
  /** Set once an endpoint has shown `trusted` itself. */
  isConfirmed: boolean;
}

/**
 * The verified headers that the client has left behind without a successful branch check. Each endpoint answers for each
 * header once, because any of them may be the next to extend the other branch, and the answer of one says nothing about the others.
 */
export class PostponedChecks {
  /** In order of insertion. */
  readonly #checks: PostponedCheck[] = [];

  /**
   * Evicts only a check that has an answer, so that later failures cannot displace the one that exposes a fork.
   * If there is none, it throws UnavailableError, and the client must stay at `trusted`.
   */
  addHeader(trusted: TrustedHeader): void {
    if (this.#checks.some((check) => check.trusted.height === trusted.height)) return;

    if (this.#checks.length === MAX_CHECK_COUNT) {
      const index = this.#checks.findIndex((check) => check.answeredBy.size > 0);
      if (index < 0)
        throw new UnavailableError(
          `the fork checks of round ${trusted.round} and ${MAX_CHECK_COUNT} earlier rounds are unanswered`,
        );
      this.#checks.splice(index, 1);
    }
    this.#checks.push({ trusted, answeredBy: new Set(), isConfirmed: false });
  }

  /** Returns the checks that `endpoint` has not answered, oldest first. */
  listUnanswered(endpoint: Endpoint): PostponedCheck[] {
    return this.#checks.filter((check) => !check.answeredBy.has(endpoint));
  }

  /** Returns the headers that no endpoint has shown. Below `minRound` any answer suffices, such as "pruned". */
  listUnconfirmed(minRound: number): TrustedHeader[] {
    return this.#checks
      .filter((check) => !check.isConfirmed && (check.trusted.round >= minRound || check.answeredBy.size === 0))
      .map((check) => check.trusted);
  }
}
