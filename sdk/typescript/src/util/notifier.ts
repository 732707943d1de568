/** Wakes the tasks that wait for a change of some state. */
export class Notifier {
  #nextChange: Promise<void> | undefined;
  #resolveNextChange: (() => void) | undefined;

  waitForChange(): Promise<void> {
    return (this.#nextChange ??= new Promise((resolve) => (this.#resolveNextChange = resolve)));
  }

  notifyWaiters(): void {
    this.#resolveNextChange?.();
    this.#nextChange = undefined;
  }
}
