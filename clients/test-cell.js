// The cell type that the tests of both client libraries deploy.
export default {
  add(cell, amount) {
    const total = (cell.state.get("total") ?? 0) + amount;
    cell.state.put("total", total);
    cell.emit("total", total);
    cell.recordSample("amount", amount);
    return total;
  },
  publish(cell, { count, text }) {
    for (let index = 0; index < count; index++) cell.emit("message", text);
  },
  switchOn(cell, options) {
    cell.emitText("relay", "ON", options);
  },
  replyLater(cell, { delayMs, expiresInMs }) {
    const id = cell.deferReply({ expiresInMs });
    cell.setTimer(id, { delayMs, method: "answer", payload: id });
  },
  answer(cell, id) {
    cell.reply(id, "answered");
  },
  fail() {
    throw new Error("tank is empty");
  },
};
