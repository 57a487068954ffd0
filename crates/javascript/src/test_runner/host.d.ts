/** The global that mod.rs defines for api.js. */
declare const testHost: {
  /** Removed when the file has been loaded, before the first test runs. */
  tests?: [name: string, body: () => unknown][];
  /** Returns JSON. */
  executeRequest(request: object): string;
  formatValue(value: unknown): string;
};
