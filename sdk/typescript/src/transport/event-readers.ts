import { waitForNextTask } from "../util/cancellation.js";
import type { EventChunk } from "./endpoint.js";
import type { StreamEvent } from "./stream-events.js";
import { Notifier } from "../util/notifier.js";

export interface EventReader {
  /** Returns an event. The caller has processed the previous one. */
  readEvent(): Promise<StreamEvent>;
}

/** Returns every event of one connection, and reads no further ahead. */
export class OrderedEventReader implements EventReader {
  #events: StreamEvent[] = [];

  constructor(private readonly chunks: AsyncGenerator<EventChunk, never>) {}

  async readEvent(): Promise<StreamEvent> {
    for (;;) {
      const event = this.#events.shift();
      if (event !== undefined) return event;
      this.#events = (await this.chunks.next()).value.events;
    }
  }
}

/** Reads one connection continuously, and returns only the last of the events that have arrived. */
export class LatestEventReader implements EventReader {
  readonly #changes = new Notifier();
  #lastEvent: StreamEvent = { data: "" };
  #isPartial = false;
  #chunkCount = 0;
  #receivedCount = 0;
  #returnedCount = 0;
  #processedCount = 0;
  #error: Error | undefined;

  constructor(chunks: AsyncGenerator<EventChunk, never>) {
    void this.#receiveChunks(chunks);
  }

  async readEvent(): Promise<StreamEvent> {
    this.#processedCount = this.#returnedCount;
    this.#changes.notifyWaiters();
    for (;;) {
      await this.#drainConnection();
      if (this.#receivedCount > this.#returnedCount && !this.#isPartial) break;
      if (this.#error !== undefined) throw this.#error;
      await this.#changes.waitForChange();
    }
    this.#returnedCount = this.#receivedCount;
    return this.#lastEvent;
  }

  /** Resolves once the events that have begun to arrive are processed, or the reader is closed. A failed connection may have lost events. */
  async waitForBacklog(): Promise<void> {
    await this.#drainConnection();
    const eventCount = this.#receivedCount + Number(this.#isPartial);
    while (this.#processedCount < eventCount || (this.#error !== undefined && this.#processedCount !== Infinity))
      await this.#changes.waitForChange();
  }

  close(): void {
    this.#processedCount = Infinity;
    this.#changes.notifyWaiters();
  }

  /** After synchronous work or a pause of the process, the socket's buffer takes several iterations of the event loop to read. */
  async #drainConnection(): Promise<void> {
    for (let chunkCount = -1; chunkCount !== this.#chunkCount;) {
      chunkCount = this.#chunkCount;
      // Only the second task is certain to follow a whole poll of the sockets.
      await waitForNextTask();
      await waitForNextTask();
    }
  }

  async #receiveChunks(chunks: AsyncGenerator<EventChunk, never>): Promise<void> {
    try {
      for await (const { events, isPartial } of chunks) {
        this.#chunkCount++;
        this.#receivedCount += events.length;
        this.#lastEvent = events.at(-1) ?? this.#lastEvent;
        this.#isPartial = isPartial;
        this.#changes.notifyWaiters();
      }
    } catch (error) {
      this.#error = error as Error;
      this.#isPartial = false;
      this.#changes.notifyWaiters();
    }
  }
}
