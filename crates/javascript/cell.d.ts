// The API of JavaScript and TypeScript cells. A module has these exports:
//
// - `default`: an object whose functions are the methods, `(cell: Cell, payload) => reply`.
// - `readOnly` (optional): the names of the methods that change nothing. They need no disk write.
// - `textPayload` (optional): the names of the methods that receive their payload as a string,
//   such as `ON`, instead of parsed JSON.
// - `migrate` (optional): `(cell: Cell, sourceDeployment: number) => void`. It runs before the
//   first method after an upgrade, in the same transaction.

/* eslint-disable @typescript-eslint/no-explicit-any -- state values have no static type */

/** The state of a cell: string keys with JSON values. */
interface CellState {
  /** Returns a copy of the value at `key`. */
  get<Value = any>(key: string): Value | undefined;
  put(key: string, value: unknown): void;
  delete(key: string): void;
  /** Returns the keys that start with `prefix`, in UTF-8 byte order. */
  listKeys(prefix?: string): string[];
  /** Returns the entries whose keys start with `prefix`, in UTF-8 byte order. */
  scan<Value = any>(prefix?: string): [key: string, value: Value][];
  /** Returns the length in bytes of the value at `key`. */
  getLength(key: string): number | undefined;
  /** Returns up to `length` bytes of a binary value, starting at `offset`. */
  readRange(key: string, offset: number, length: number): Uint8Array | undefined;
  /** Overwrites or extends a binary value. `offset` must not exceed its length. */
  writeRange(key: string, offset: number, data: Uint8Array): void;
}

/** At least one of `delayMs` and `periodMs` is required. */
interface CellTimerOptions {
  /** The time until the first firing. Defaults to `periodMs`. */
  delayMs?: number;
  /** Repeats the timer until it is cancelled. At least 100. */
  periodMs?: number;
  /** The method to call. Defaults to the timer's name. */
  method?: string;
  payload?: unknown;
}

/** The cell that is handling a message. All of a method's changes are discarded if it throws. */
interface Cell {
  /** `TYPE/NAME`. */
  readonly name: string;
  /** The part of `name` after the type. */
  readonly instanceName: string;
  readonly state: CellState;
  /** Publishes an event with a JSON payload, after the run has committed. */
  emit(event: string, payload?: unknown): void;
  /** Publishes an event whose payload is `text` itself, for devices that do not read JSON. */
  emitText(event: string, text: string): void;
  /** Sends a message to the cell `TYPE/NAME`. Messages to one cell take effect once, in order. */
  send(destination: string, method: string, payload?: unknown): void;
  /** Sets a durable timer, replacing any timer with that name. */
  setTimer(name: string, options: CellTimerOptions): void;
  cancelTimer(name: string): void;
  /** Appends a line to the cell's log, as `console.log` does. */
  log(...values: unknown[]): void;
}

declare const console: Record<"log" | "debug" | "info" | "warn" | "error", Cell["log"]>;
