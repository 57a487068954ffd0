// The API of JavaScript and TypeScript cells. A module has these exports:
//
// - `default`: an object whose functions are the methods, `(cell: Cell, payload) => reply`.
//   A payload that does not match its type annotation is refused before the method runs.
// - `readOnly` (optional): the names of the methods that change nothing. They need no disk write.
// - `textPayload` (optional): the names of the methods that receive their payload as a string,
//   such as `ON`, instead of parsed JSON. The JSON string `"ON"` gives the same.
// - `privateMethods` (optional): the names of the methods that only the cell's own timers, callbacks
//   and sends can run.
// - `tracksCauses` (optional): whether each call gets a cause ID, which its sends, timers and events
//   inherit. The default is true if the script reads `cell.message`.
// - `migrate` (optional): `(cell: Cell, sourceDeployment: number, storedVersion: number) => void`.
//   It runs before the first method after an upgrade, in the same transaction.
// - `stateVersion` (optional): an integer that names the format of the state. It is stored with the
//   state, and `migrate` receives the stored one, or 0. Unlike a deployment, it is equal on all sites.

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

/** The schedule is exactly one of: `delayMs`, `periodMs` (or both); `at`; `cron`. */
interface CellTimerOptions {
  /** The real time until the first firing. Defaults to `periodMs`. */
  delayMs?: number;
  /** Repeats the timer until it is cancelled. At least 100. */
  periodMs?: number;
  /** Fires once, when `Date.now()` reaches this number. */
  at?: number;
  /** Fires at each matching local time of the site: `"MINUTE HOUR DAY MONTH WEEKDAY"`. */
  cron?: string;
  /** Declares that the timer is safe to run late and out of order, so it is never parked. */
  retry?: "always";
  /** The method to call. Defaults to the timer's name. */
  method?: string;
  payload?: unknown;
}

interface CellEventOptions<Payload = unknown> {
  /** `false` makes the event a one-shot command, which is never replayed as a current value. */
  retain?: boolean;
  /** The event is never delivered later than this. Give each "on" command an expiry. */
  expiresInMs?: number;
  /**
   * The payload that becomes the current value when the event expires or the cell is deleted, even if
   * no method can run. Give each "on" command the fallback "off". Not allowed with `retain: false`.
   */
  fallback?: Payload;
}

interface CellSendOptions {
  /** The method of this cell that receives a `CellSendReply` if the message takes effect. */
  onReply?: string;
  /** The method of this cell that receives a `CellSendError` if the message has no effect. */
  onError?: string;
  /** The message has no effect unless its run ends, and its commit starts, within this time. */
  expiresInMs?: number;
}

interface CellSendReply<Payload = any, Reply = any> {
  destination: string;
  method: string;
  payload: Payload;
  reply: Reply;
}

interface CellSendError<Payload = any> {
  destination: string;
  method: string;
  payload: Payload;
  /** An error code, such as `handler_error` or `expired`. */
  error: string;
  message: string;
}

/** Calendar time in the site's time zone. */
interface CellLocalTime {
  year: number;
  /** 1 to 12. */
  month: number;
  /** 1 to 31. */
  day: number;
  hour: number;
  minute: number;
  second: number;
  millisecond: number;
  /** 0 for Sunday to 6 for Saturday. */
  weekday: number;
  /** `YYYY-MM-DD`. */
  date: string;
  /** Local time minus UTC. */
  utcOffsetMinutes: number;
  /** An IANA name, such as `Europe/Amsterdam`. */
  timeZone: string;
}

/**
 * Why a method runs. Sends, timers and callbacks inherit `caller`, `causeId` and `receivedAt` from
 * the run that has made them, so these describe the first message of a chain.
 */
interface CellMessage {
  /** A `call` comes from a client or a device. */
  kind: "call" | "send" | "timer" | "callback";
  /** The `TYPE/NAME` of the cell that has made a send, and otherwise null. */
  source: string | null;
  /** The name of the first message's token. Null unless that message is a tracked call. */
  caller: string | null;
  /** Identifies the first message, also in events and in the audit log. */
  causeId: string;
  /** When the first message reached the swarm, on the clock of `Date.now()`. */
  receivedAt: number;
}

/** The cell that is handling a message. All of a method's changes are discarded if it throws. */
interface Cell {
  /** `TYPE/NAME`. */
  readonly name: string;
  /** The part of `name` after the type. */
  readonly instanceName: string;
  readonly state: CellState;
  readonly message: CellMessage;
  /** False while `Date.now()` may be wrong, such as after an outage of unknown length. */
  readonly isTimeVerified: boolean;
  /** Returns the fields of `Date.now()` in the site's time zone. */
  getLocalTime(): CellLocalTime;
  /** Publishes an event with a JSON payload, after the run has committed. */
  emit(event: string, payload?: unknown, options?: CellEventOptions): void;
  /** Publishes an event whose payload is `text` itself, for devices that do not read JSON. */
  emitText(event: string, text: string, options?: CellEventOptions<string>): void;
  /**
   * Sends a message to the cell `TYPE/NAME`. Messages to one cell take effect once, in order.
   * The method `post` of `$sink/NAME` sends `payload` to an HTTP endpoint.
   */
  send(destination: string, method: string, payload?: unknown, options?: CellSendOptions): void;
  /** Sets a durable timer, replacing any timer with that name. */
  setTimer(name: string, options: CellTimerOptions): void;
  cancelTimer(name: string): void;
  /**
   * Adds a finite number to the series `name`, which `cellswarm cell history` reads. A cell keeps 16
   * series, each for an hour at 10 s, a day at 5 minutes and 30 days at one hour.
   */
  recordSample(name: string, sample: number): void;
  deleteSeries(name: string): void;
  /**
   * Makes the caller wait until a later run passes the returned ID to `reply`. This run commits as
   * usual, and its return value is ignored. After `expiresInMs`, by default 60,000, the caller gets
   * `reply_expired`. Only a call can defer: see `message.kind`.
   */
  deferReply(options?: { expiresInMs?: number }): string;
  /** Answers a deferred call. Does nothing if that has been answered or has expired. */
  reply(id: string, value?: unknown): void;
  /** Appends a line to the cell's log, as `console.log` does. */
  log(...values: unknown[]): void;
}

declare const console: Record<"log" | "debug" | "info" | "warn" | "error", Cell["log"]>;
