// The TypeScript equivalents of the `kv` and `blob` methods that engines.rs measures, and a sensor.

export default {
  add({ state }: Cell, { key, amount }: { key: string; amount: number }) {
    const value = (state.get<number>(key) ?? 0) + amount;
    state.put(key, value);
    return { value };
  },
  record({ state }: Cell, reading: { probe: number; temperature: number; timeMs: number }) {
    const { count = 0, sum = 0, maximum = 0 } = state.get("statistics") ?? {};
    state.put("statistics", {
      count: count + 1,
      sum: Math.round((sum + reading.temperature) * 100) / 100,
      maximum: Math.max(maximum, reading.temperature),
    });
    state.put(`probe-${reading.probe}`, reading.temperature);
    return { value: count + 1 };
  },
  put({ state }: Cell, { key, value }: { key: string; value: unknown }) {
    state.put(key, value);
    return { value };
  },
  get: ({ state }: Cell, { key }: { key: string }) => ({ value: state.get<unknown>(key) ?? null }),
  fill({ state }: Cell, request: { value_bytes: number }) {
    state.writeRange("blob", 0, new Uint8Array(request.value_bytes));
  },
  edit(cell: Cell, { offset, length }: { offset: number; length: number }) {
    const data = new Uint8Array(length).map(() => Math.random() * 256);
    cell.state.writeRange("blob", offset, data);
    return this.add(cell, { key: "counter", amount: 1 });
  },
};
