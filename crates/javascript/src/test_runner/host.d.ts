/** The global that mod.rs defines for api.js. */
declare const testHost: {
  tests: [name: string, body: () => unknown][];
  /** Returns JSON. */
  executeRequest(request: object): string;
  formatValue(value: unknown): string;
};
