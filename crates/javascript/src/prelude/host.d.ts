// The native functions of bindings.rs. Each prelude module's default export receives them, before
// the user's module runs. Limits are enforced natively, so a script that modifies the objects of the
// prelude affects only its own run.

interface Host {
  readName(): string;
  readTime: () => number;
  isTimeVerified(): boolean;
  /** Returns the JSON of a `CellLocalTime`. */
  readLocalTime(): string;
  /** Returns the JSON of a `CellMessage`. */
  readMessage(): string;
  /** Returns local time minus UTC. `timeZone` defaults to the site's. */
  getUtcOffsetMs(unixMs: number, timeZone: string | undefined): number;
  generateRandom: () => number;
  formatValue(value: unknown): string;
  writeLog(line: string): void;
  getValue: CellState["get"];
  putValue: CellState["put"];
  deleteValue: CellState["delete"];
  listKeys(prefix: string): string[];
  getLength: CellState["getLength"];
  readRange: CellState["readRange"];
  writeRange: CellState["writeRange"];
  emitEvent(
    name: string,
    payload: unknown,
    isText: boolean,
    isRetained: boolean,
    expiresInMs: number | undefined,
    fallback: unknown,
  ): void;
  sendMessage(
    destination: string,
    method: string,
    payload: unknown,
    onReply: string | undefined,
    onError: string | undefined,
    expiresInMs: number | undefined,
  ): void;
  setTimer(
    name: string,
    method: string,
    payload: unknown,
    schedule: { delayMs?: number; periodMs?: number; at?: number; cron?: string },
    retriesAlways: boolean,
  ): void;
  cancelTimer: Cell["cancelTimer"];
  deferReply(expiresInMs: number | undefined): string;
  giveReply(id: string, value: unknown): void;
  recordSample: Cell["recordSample"];
  deleteSeries: Cell["deleteSeries"];
  encodeUtf8(text: string): Uint8Array;
  /** Returns `undefined` if `isFatal` is true and `bytes` is not UTF-8. */
  decodeUtf8(bytes: Uint8Array, isFatal: boolean): string | undefined;
  /** warm-up.js defines it. It takes the fields of `ImageHints`. */
  warmUpImage(memberNames: string[], keyLists: string[][]): void;
  /** warm-up.js defines it. Grows the tables of atoms and shapes until each has `count` free entries. */
  reserveEntries(count: number): void;
  /** Keeps the shapes that warm-up.js has created in the image. */
  shapeOwners?: object[];
  /** Throws unless `options` is an object with fields of `allowedTypes`. Defined by options.js. */
  checkOptions(functionName: string, options: unknown, allowedTypes: Record<string, string>): void;
}
