// The cell type of interfaces.py. Each method that takes effect adds to one counter.

const addToCount = (cell) => cell.state.put("count", (cell.state.get("count") ?? 0) + 1);

export const readOnly = ["get", "read"];

export default {
  get: (cell) => cell.state.get("count") ?? 0,
  count: addToCount,
  echo(cell, payload) {
    addToCount(cell);
    return payload;
  },
  store(cell, entries) {
    for (const [key, value] of Object.entries(entries)) cell.state.put(key, value);
  },
  read: (cell, key) => cell.state.get(key),
  emit(cell, { eventCount, text }) {
    for (let index = 0; index < eventCount; index++) cell.emit("notice", text, { retain: false });
  },
  sendToAll(cell, { destinations, text }) {
    for (const destination of destinations) cell.send(destination, "count", text);
  },
  forward(cell, [next, ...others]) {
    if (next) cell.send(next, "forward", others);
    else addToCount(cell);
  },
  setTimers(cell, { names, at, text }) {
    for (const name of names) cell.setTimer(name, { at, method: "count", payload: text });
  },
};
