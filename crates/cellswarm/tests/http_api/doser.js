export default {
  dose(cell, { durationMs, history }) {
    cell.state.put("doses", (cell.state.get("doses") ?? 0) + 1);
    cell.emit("pump", { on: true });
    cell.setTimer("stop", { delayMs: durationMs, payload: history ?? null });
  },
  stop(cell, history) {
    cell.emit("pump", { on: false });
    if (history) cell.send(history, "add", { key: "stops", amount: 1 });
  },
  report(cell, history) {
    for (let index = 0; index < 64; index++) cell.send(history, "add", { key: "count", amount: 1 });
  },
};
