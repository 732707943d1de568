import pLimit from "p-limit";
import { raceSignal, RequestScope, type Signal } from "../util/cancellation.js";

/** Gives the latest value priority over the ranges of one endpoint, which can saturate the client's link. */
export class RequestPriority {
  readonly #preemptibleRanges = new Set<RequestScope>();
  /** Resolves when the last slow request of a latest value has ended. */
  #slowRequest: Promise<unknown> | undefined;
  readonly #runPreempted = pLimit(1);

  constructor(private readonly preemptionDelayMs: number) {}

  /** Settles as `request` does. If that takes `preemptionDelayMs`, it cancels the ranges that are in flight. */
  async prioritizeRequest<Value>(request: Promise<Value>): Promise<Value> {
    const timer = setTimeout(() => {
      // One range leaves the latest value half of the link.
      if (this.#preemptibleRanges.size <= 1) return;
      this.#slowRequest = Promise.allSettled([request]);
      for (const scope of this.#preemptibleRanges) scope.close();
    }, this.preemptionDelayMs);
    return request.finally(() => {
      clearTimeout(timer);
    });
  }

  /** Runs `send`. If it is preempted, it runs once more: after the latest value, and beside no other preempted range. */
  async runRange<Value>(signal: Signal, send: (signal: Signal) => Promise<Value>): Promise<Value> {
    const scope = new RequestScope(signal);
    this.#preemptibleRanges.add(scope);
    try {
      return await send(scope.signal);
    } catch (error) {
      // The reason of a preemption is no OracleError, and must not reach a caller whose own signal has aborted since.
      if (error === scope.signal.reason) signal?.throwIfAborted();
      if (!scope.signal.aborted || signal?.aborted === true) throw error;
    } finally {
      this.#preemptibleRanges.delete(scope);
      scope.close();
    }
    const repetition = this.#runPreempted(async () => {
      await this.#slowRequest;
      return send(signal);
    });
    return raceSignal(repetition, signal);
  }
}
