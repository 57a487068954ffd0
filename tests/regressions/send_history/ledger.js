// A ring of cells that append each of their runs and sends to a log.

export const readOnly = ["readLog"];

const CELL_COUNT = 6;
const PADDING = "x".repeat(6000);

function appendEntry(cell, ...entry) {
  const index = cell.state.get("length") ?? 0;
  cell.state.put(`log/${String(index).padStart(5, "0")}`, entry);
  cell.state.put("length", index + 1);
  return index;
}

function sendMessage(cell, distance, hopCount) {
  const destination = `ledger/${(Number(cell.instanceName) + distance) % CELL_COUNT}`;
  const sendCount = cell.state.get("sendCount") ?? 0;
  cell.state.put("sendCount", sendCount + 1);
  const mode = ["failing", "expiring"][sendCount % 7] ?? "plain";
  const id = appendEntry(cell, "send", destination, mode);
  const options = { onReply: "handleReply", onError: "handleError" };
  if (mode === "expiring") options.expiresInMs = 1500;
  const payload = { source: cell.name, id, mode, hopCount, padding: PADDING };
  cell.send(destination, "receive", payload, options);
}

export default {
  start(cell, id) {
    appendEntry(cell, "call", id, Date.now());
    sendMessage(cell, 1, 1);
    cell.setTimer(id, { delayMs: 200, method: "fire", payload: id });
  },
  fire(cell, id) {
    appendEntry(cell, "timer", id);
    sendMessage(cell, 1, 0);
    sendMessage(cell, 3, 0);
  },
  receive(cell, { source, id, mode, hopCount }) {
    appendEntry(cell, "receipt", source, id);
    if (hopCount > 0) sendMessage(cell, 1, hopCount - 1);
    if (mode === "failing") throw new Error("the mode is failing");
    return id;
  },
  handleReply(cell, { payload, reply }) {
    appendEntry(cell, "outcome", payload.id, reply === payload.id ? "reply" : "wrong_reply");
  },
  handleError(cell, { payload, error }) {
    appendEntry(cell, "outcome", payload.id, error);
  },
  readLog: (cell) => cell.state.listKeys("log/").map((key) => cell.state.get(key)),
};
