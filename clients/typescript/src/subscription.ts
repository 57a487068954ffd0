// Fenced subscriptions: the tokens of delivered events strictly increase, across reconnections.

import { type Dispatcher, sleep } from "./dispatcher.js";
import { createError, type ErrorBody, isTransient } from "./errors.js";

const BASE64_SUFFIX = ";base64";
/** The server sends a heartbeat every 2 s. */
const HEARTBEAT_TIMEOUT_MS = 3000;
const RECONNECT_DELAY_MS = 50;

export class CellEvent {
  readonly kind = "event";

  constructor(
    readonly token: string,
    readonly name: string,
    readonly payload: Uint8Array,
  ) {}

  parseJson<T = unknown>(): T {
    return JSON.parse(new TextDecoder().decode(this.payload)) as T;
  }
}

/** Events after the last delivered one are no longer stored. Read the cell's current state. */
export interface Gap {
  kind: "gap";
}

type Fields = Partial<Record<string, string>>;

function isLaterToken(token: string, other: string): boolean {
  const [number, otherNumber] = [token, other].map((text) =>
    text.split("-").reduce((sum, part) => (sum << 64n) + BigInt(part), 0n),
  );
  return number > otherNumber;
}

/** The server-sent messages of one response. */
class MessageStream {
  readonly url: string;
  readonly #reader?: ReadableStreamDefaultReader<string>;
  /** Complete messages, followed by the start of the next. */
  #parts = [""];

  constructor(response: Response) {
    this.url = response.url;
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
export class Subscription {
  #stream?: MessageStream;
  #isClosed = false;

  private constructor(
    private readonly dispatcher: Dispatcher,
    private readonly path: string,
    /** The token to store in order to resume in another process. */
    public cursor: string | undefined,
    private readonly timeoutMs: number,
  ) {}

  static async open(
    dispatcher: Dispatcher,
    path: string,
    after: string | undefined,
    timeoutMs: number,
  ): Promise<Subscription> {
    const subscription = new Subscription(dispatcher, path, after, timeoutMs);
    // A stream without a cursor starts with a message that holds only the current token.
    while (subscription.cursor === undefined) await subscription.#receiveMessage();
    return subscription;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<CellEvent | Gap, void> {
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
    return this.dispatcher.sendRequest(request, (response) => new MessageStream(response));
  }

  async #receiveMessage(): Promise<CellEvent | Gap | undefined> {
    const stream = (this.#stream ??= await this.#openStream());
    const fields = await stream.readMessage();
    if (fields) return this.#convertMessage(fields);
    this.dispatcher.avoidNode(stream.url);
    this.#closeStream();
    await sleep(RECONNECT_DELAY_MS);
    return undefined;
  }

  #convertMessage({ event: name, id: token, data = "" }: Fields): CellEvent | Gap | undefined {
    if (name === "$error") {
      const error = createError(JSON.parse(data) as ErrorBody);
      if (!isTransient(error)) throw error;
    }
    if (name === "$gap") return { kind: "gap" };
    if (token === undefined || (this.cursor !== undefined && !isLaterToken(token, this.cursor)))
      return undefined;
    this.cursor = token;
    if (name === undefined) return undefined;
    if (!name.endsWith(BASE64_SUFFIX))
      return new CellEvent(token, name, new TextEncoder().encode(data));
    const payload = Uint8Array.from(atob(data), (character) => character.charCodeAt(0));
    return new CellEvent(token, name.slice(0, -BASE64_SUFFIX.length), payload);
  }
}
