// Fenced subscriptions: each cell's delivered tokens strictly increase, across reconnections.

import { type Dispatcher, getNodeTimeMs, sleep } from "./dispatcher.js";
import { createError, type ErrorBody, isTransient } from "./errors.js";

const BASE64_SUFFIX = ";base64";
/** The server sends a heartbeat every 2 s. */
const HEARTBEAT_TIMEOUT_MS = 3000;
const RECONNECT_DELAY_MS = 50;
/** The relative difference in rate between a node's clock and the client's that needs no probe. */
const MAX_CLOCK_DRIFT = 0.0005;
/** A longer delay is checked with a probe of the node's time, since a slewed clock also causes one. */
const MAX_UNPROBED_DELAY_MS = 50;
const PROBE_INTERVAL_MS = 500;
const PROBE_TIMEOUT_MS = 400;

export class CellEvent {
  readonly kind = "event";

  constructor(
    readonly token: string,
    readonly name: string,
    readonly payload: Uint8Array,
    /** The calendar time of the run that emitted the event. */
    readonly time: Date,
    /** Set in a subscription to a pattern. */
    readonly cell?: string,
    /** The remaining lifetime, when the subscription yielded the event. */
    readonly expiresInMs?: number,
    /** The payload to apply after `expiresInMs`, unless a newer event of this name has arrived. */
    readonly fallback?: Uint8Array,
    /** True if this is the fallback of an event that expired, or whose cell was deleted. */
    readonly isFallback = false,
    /** Identifies the first message of the chain that has led to the event, if that is tracked. */
    readonly causeId?: string,
  ) {}

  parseJson<T = unknown>(): T {
    return JSON.parse(new TextDecoder().decode(this.payload)) as T;
  }
}

/** Events after the last delivered one have expired, or are no longer stored. */
export interface Gap {
  kind: "gap";
  /** Set in a subscription to a pattern. */
  cell?: string;
}

/** One cell of a pattern has no majority. Its events follow when it has one again. */
export interface UnavailableCell {
  kind: "unavailable";
  cell: string;
}

export type PatternSubscription = Subscription<CellEvent | Gap | UnavailableCell>;

/** Converts server-sent messages to notifications, and drops the stale ones. */
interface Fence<T> {
  cursor: string | undefined;
  /** `delayMs` is the time since the node sent the message. */
  convertMessage(fields: Fields, delayMs: number): T | undefined;
}

type Fields = Partial<Record<string, string>>;

function isLaterToken(token: string, other: string): boolean {
  const [number, otherNumber] = [token, other].map((text) =>
    text.split("-").reduce((sum, part) => (sum << 64n) + BigInt(part), 0n),
  );
  return number > otherNumber;
}

function decodePayload(text: string, isBase64: boolean): Uint8Array {
  return isBase64
    ? Uint8Array.from(atob(text), (character) => character.charCodeAt(0))
    : new TextEncoder().encode(text);
}

/**
 * `fields` are those of a server-sent message, or those of its JSON in a pattern's stream. An event
 * that has expired within `delayMs` becomes its fallback, or undefined.
 */
function createEvent(
  token: string,
  encodedName: string,
  fields: Fields,
  delayMs: number,
): CellEvent | undefined {
  const isBase64 = encodedName.endsWith(BASE64_SUFFIX);
  const name = isBase64 ? encodedName.slice(0, -BASE64_SUFFIX.length) : encodedName;
  const [time, cell] = [new Date(fields.time ?? ""), fields.cell];
  const fallbackText = fields.fallback ?? fields.fallback_base64;
  const fallback =
    fallbackText === undefined
      ? undefined
      : decodePayload(fallbackText, "fallback_base64" in fields);
  const expiresInMs =
    "expires_in_ms" in fields ? Number(fields.expires_in_ms) - delayMs : undefined;
  if (expiresInMs !== undefined && expiresInMs <= 0) {
    // The cell has reserved the next token for the fallback.
    const nextToken = token.replace(/\d+$/, (index) => String(Number(index) + 1));
    return (
      fallback &&
      new CellEvent(
        nextToken,
        name,
        fallback,
        time,
        cell,
        undefined,
        undefined,
        true,
        fields.cause_id,
      )
    );
  }
  const payload = decodePayload(fields.payload ?? "", isBase64);
  return new CellEvent(
    token,
    name,
    payload,
    time,
    cell,
    expiresInMs,
    fallback,
    "is_fallback" in fields,
    fields.cause_id,
  );
}

export class CellFence implements Fence<CellEvent | Gap> {
  /** Of the last event. The current values before the stream's start have a token but no ID. */
  #lastToken = "0";

  constructor(public cursor: string | undefined) {}

  convertMessage(fields: Fields, delayMs: number): CellEvent | Gap | undefined {
    const { event: name, id, token = id, data } = fields;
    if (name === "$gap") return { kind: "gap" };
    if (token === undefined || (this.cursor !== undefined && !isLaterToken(token, this.cursor)))
      return undefined;
    if (name !== undefined && !isLaterToken(token, this.#lastToken)) return undefined;
    const event =
      name === undefined
        ? undefined
        : createEvent(token, name, { ...fields, payload: data }, delayMs);
    this.#lastToken = event?.token ?? token;
    if (id !== undefined) this.cursor = this.#lastToken;
    return name === undefined ? undefined : (event ?? { kind: "gap" });
  }
}

export class PatternFence implements Fence<CellEvent | Gap | UnavailableCell> {
  readonly #tokensByCell = new Map<string, string>();

  constructor(public cursor: string | undefined) {}

  convertMessage(
    { event: name, id, data = "" }: Fields,
    delayMs: number,
  ): CellEvent | Gap | UnavailableCell | undefined {
    this.cursor = id ?? this.cursor;
    if (name === undefined) return undefined;
    const body = JSON.parse(data) as Fields & { cell: string; token: string };
    const { cell, token } = body;
    if (name === "$unavailable") return { kind: "unavailable", cell };
    if (!isLaterToken(token, this.#tokensByCell.get(cell) ?? "0")) return undefined;
    if (name === "$gap") return { kind: "gap", cell };
    const event = createEvent(token, name, body, delayMs);
    this.#tokensByCell.set(cell, event?.token ?? token);
    return event ?? { kind: "gap", cell };
  }
}

/** Measures the time that messages spend in buffers, from the stream times in their comments. */
class StreamClock {
  #streamTimeMs = 0;
  /** The local time at which the latest stream time would have arrived without a delay. */
  #sendTime?: number;
  #nextProbeTime = 0;

  /** `fetchStreamTimeMs` returns the current stream time, or NaN. */
  constructor(
    private readonly startTime: number,
    private readonly fetchStreamTimeMs: () => Promise<number>,
  ) {}

  async recordStreamTime(streamTimeMs: number): Promise<void> {
    const intervalMs = (streamTimeMs - this.#streamTimeMs) * (1 + MAX_CLOCK_DRIFT);
    this.#sendTime = Math.min((this.#sendTime ?? this.startTime) + intervalMs, performance.now());
    this.#streamTimeMs = streamTimeMs;
    const requestTime = performance.now();
    if (this.getDelayMs() <= MAX_UNPROBED_DELAY_MS || requestTime < this.#nextProbeTime) return;
    const ageMs = (await this.fetchStreamTimeMs()) - streamTimeMs;
    if (ageMs >= 0) this.#sendTime = Math.max(this.#sendTime, requestTime - ageMs);
    this.#nextProbeTime = performance.now() + PROBE_INTERVAL_MS;
  }

  getDelayMs(): number {
    return this.#sendTime === undefined ? 0 : performance.now() - this.#sendTime;
  }
}

/** The server-sent messages of one response. */
class MessageStream {
  readonly url: string;
  readonly clock: StreamClock;
  readonly #reader?: ReadableStreamDefaultReader<string>;
  /** Complete messages, followed by the start of the next. */
  #parts = [""];

  constructor(dispatcher: Dispatcher, response: Response, requestTime: number) {
    this.url = response.url;
    this.clock = new StreamClock(
      requestTime,
      async () =>
        (await dispatcher.fetchNodeTimeMs(this.url, PROBE_TIMEOUT_MS)) - getNodeTimeMs(response),
    );
    this.#reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  }

  /** Returns undefined once the stream has ended, failed or missed a heartbeat. */
  async readMessage(): Promise<Fields | undefined> {
    while (this.#parts.length === 1) {
      const timer = setTimeout(() => this.close(), HEARTBEAT_TIMEOUT_MS);
      const chunk = await this.#reader?.read().catch(() => undefined);
      clearTimeout(timer);
      if (chunk?.value === undefined) return undefined;
      this.#parts = (this.#parts[0] + chunk.value).split("\n\n");
    }
    const fields: Fields = {};
    for (const line of this.#parts.shift()?.split("\n") ?? []) {
      const [name] = line.split(": ", 1);
      const value = line.slice(name.length + 2);
      fields[name] = fields[name] === undefined ? value : `${fields[name]}\n${value}`;
    }
    if (/^\d+$/.test(fields[""] ?? "")) await this.clock.recordStreamTime(Number(fields[""]));
    return fields;
  }

  close(): void {
    this.#reader?.cancel().catch(() => undefined);
  }
}

/**
 * An endless iterable of events and gaps, which reconnects through other nodes.
 *
 * It throws `UnavailableError` if heartbeats stop and no node serves the cell within the client's
 * timeout. Iterating again then resumes without loss.
 */
export class Subscription<T = CellEvent | Gap> {
  #stream?: MessageStream;
  #isClosed = false;

  private constructor(
    private readonly dispatcher: Dispatcher,
    private readonly path: string,
    private readonly fence: Fence<T>,
    private readonly timeoutMs: number,
  ) {}

  static async open<T>(
    dispatcher: Dispatcher,
    path: string,
    fence: Fence<T>,
    timeoutMs: number,
    startsWithValues = false,
  ): Promise<Subscription<T>> {
    const subscription = new Subscription(dispatcher, path, fence, timeoutMs);
    if (startsWithValues) {
      subscription.#stream = await subscription.#openStream();
      return subscription;
    }
    // A stream without a cursor starts with a message that holds only the current position.
    while (subscription.cursor === undefined) await subscription.#receiveMessage();
    return subscription;
  }

  /** The position to store in order to resume in another process. */
  get cursor(): string | undefined {
    return this.fence.cursor;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<T, void> {
    try {
      while (!this.#isClosed) {
        const notification = await this.#receiveMessage();
        if (notification) yield notification;
      }
    } finally {
      this.#closeStream();
    }
  }

  /** Ends the iteration and releases the connection. */
  close(): void {
    this.#isClosed = true;
    this.#closeStream();
  }

  #closeStream(): void {
    this.#stream?.close();
    this.#stream = undefined;
  }

  #openStream(): Promise<MessageStream> {
    const headers = this.cursor === undefined ? undefined : { "Last-Event-ID": this.cursor };
    const request = {
      method: "GET",
      path: this.path,
      deadline: performance.now() + this.timeoutMs,
      headers,
    };
    const { dispatcher } = this;
    return dispatcher.sendRequest(
      request,
      (response, requestTime) => new MessageStream(dispatcher, response, requestTime),
    );
  }

  async #receiveMessage(): Promise<T | undefined> {
    const stream = (this.#stream ??= await this.#openStream());
    const fields = await stream.readMessage();
    if (fields) return this.#convertMessage(fields, stream.clock.getDelayMs());
    this.dispatcher.avoidNode(stream.url);
    this.#closeStream();
    await sleep(RECONNECT_DELAY_MS);
    return undefined;
  }

  #convertMessage(fields: Fields, delayMs: number): T | undefined {
    if (fields.event !== "$error") return this.fence.convertMessage(fields, delayMs);
    const error = createError(JSON.parse(fields.data ?? "") as ErrorBody);
    if (!isTransient(error)) throw error;
    return undefined;
  }
}
