// The API of the `*.test.ts` files that `cellswarm test` runs.

/* eslint-disable @typescript-eslint/no-explicit-any -- payloads and replies have no static type */

declare module "cellswarm:test" {
  /** Defines a test, which fails if `body` throws. A nested test runs at once, and fails its parent. */
  export function test(name: string, body: () => unknown): void;

  export const assert: {
    ok(condition: unknown, message?: string): void;
    /** Compares arrays and plain objects by content. */
    equal(actual: unknown, expected: unknown): void;
    /** Requires `body` to throw an error whose message contains `expectedText`. */
    throws(body: () => unknown, expectedText?: string): void;
  };

  export interface RecordedEvent extends CellEventOptions {
    name: string;
    payload: any;
  }

  export interface RecordedSend extends CellSendOptions {
    destination: string;
    method: string;
    payload: any;
  }

  /** The summary of the samples of one interval, which starts at `timeMs`. */
  export interface RecordedSample {
    timeMs: number;
    minimum: number;
    mean: number;
    maximum: number;
    count: number;
  }

  /** One cell in the real engine. Its clock starts at 2030-01-01T00:00:00Z, verified and in UTC. */
  export class TestCell {
    /** `path` is a script or Wasm module, relative to the test file. `name` is `TYPE/NAME`. */
    constructor(path: string, name?: string);
    readonly name: string;
    /** Returns the reply, or `undefined` if it is deferred. Throws `CODE: MESSAGE` if the run fails. The default `caller` is "test". */
    call(method: string, payload?: unknown, options?: { caller?: string }): any;
    /** Advances the clock, and runs the timers that become due. Throws if one of them fails. */
    advanceTime(durationMs: number): void;
    /** Sets calendar time, such as `2030-06-01T05:00:00+02:00`. Remaining delays do not change. */
    setTime(time: string | number, options?: { timeZone?: string; isVerified?: boolean }): void;
    /** Returns the time until the timer `name` fires, or `undefined` if it is not set. */
    getTimerDelay(name: string): number | undefined;
    /**
     * Returns the payload that a device would receive if it subscribed to the event `name` now. After
     * the event's expiry or the cell's deletion, that is its fallback.
     */
    getCurrentValue(name: string): any;
    /** Does what `cell delete --force` does: clears the state, timers and series, and applies fallbacks. */
    deleteCell(): void;
    /** Returns what `cell history` would for the last `durationMs`, by default for all time. */
    getHistory(series: string, durationMs?: number): RecordedSample[];
    getState(key: string): any;
    putState(key: string, value: unknown): void;
    /** Deploys `path` over the current state, so that the next call runs its `migrate`. */
    upgradeType(path: string): void;
    /** Each of these returns and forgets what the cell has committed so far. */
    takeEvents(): RecordedEvent[];
    takeSends(): RecordedSend[];
    takeLogLines(): string[];
    /** The outcomes of deferred calls. The only `error` is `reply_expired`. */
    takeReplies(): { method: string; reply?: any; error?: string }[];
    /**
     * Delivers the recorded sends to `destinations`, and runs their `onReply` or `onError`. A send fails
     * with `expired` if this cell's clock has advanced by its `expiresInMs`. Sends count toward
     * the limits of the outbox until they are delivered or taken.
     */
    deliverSends(...destinations: TestCell[]): void;
  }
}
