import type { Endpoint } from "./transport/endpoint.js";
import { UnavailableError } from "./util/errors.js";
import type { TrustedHeader } from "./chain/schema.js";

const MAX_CHECK_COUNT = 1024;

export interface PostponedCheck {
  trusted: TrustedHeader;
  answeredBy: Set<Endpoint>;
  /** The endpoints that have shown `trusted` itself. */
  shownBy: Set<Endpoint>;
}

/**
 * The verified headers that the client has left behind without a successful branch check. Each endpoint answers for each
 * header once, because any of them may be the next to extend the other branch, and the answer of one says nothing about the others.
 */
export class PostponedChecks {
  /** In order of insertion. */
  readonly #checks: PostponedCheck[] = [];
  /** For each endpoint, the height of the last header that it has shown while that was, or became, the newest. */
  readonly #shownHeights = new Map<Endpoint, number>();

  /** `addHeader` of a further header would throw. */
  get isFull(): boolean {
    return this.#checks.length === MAX_CHECK_COUNT && this.#checks.every((check) => check.answeredBy.size === 0);
  }

  recordShown(endpoint: Endpoint, height: number): void {
    this.#shownHeights.set(endpoint, Math.max(height, this.#shownHeights.get(endpoint) ?? 0));
  }

  /** Returns the endpoints that have shown a newest header of at least `minHeight`. */
  listEndpointsFrom(minHeight: number): Endpoint[] {
    return [...this.#shownHeights].filter(([, height]) => height >= minHeight).map(([endpoint]) => endpoint);
  }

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
    this.#checks.push({ trusted, answeredBy: new Set(), shownBy: new Set() });
  }

  /** Returns the checks that `endpoint` has not answered, oldest first. */
  listUnanswered(endpoint: Endpoint): PostponedCheck[] {
    return this.#checks.filter((check) => !check.answeredBy.has(endpoint));
  }

  /** Returns the checks that `endpoint` must answer before a read of history. */
  listRequired(endpoint: Endpoint): PostponedCheck[] {
    return this.listUnanswered(endpoint).filter((check) => !this.#isConfirmed(check));
  }

  /** Returns the headers whose checks a later process must repeat. Below `minRound` any answer suffices, such as "pruned". */
  listUnconfirmed(minRound: number): TrustedHeader[] {
    return this.#checks
      .filter((check) => !this.#isConfirmed(check) && (check.trusted.round >= minRound || check.answeredBy.size === 0))
      .map((check) => check.trusted);
  }

  /** An endpoint that has shown only `trusted`, and no later header, may be on the branch that the client has left. */
  #isConfirmed({ trusted, shownBy }: PostponedCheck): boolean {
    return this.listEndpointsFrom(trusted.height + 1).some((endpoint) => shownBy.has(endpoint));
  }
}
