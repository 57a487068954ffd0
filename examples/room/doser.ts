// A bed's acid pump. It runs only with a reservation from the shared tank, and an operator's call
// returns the tank's answer.

const TANK = "tank/acid";
const MS_PER_MILLILITER = 100;
const MAX_MILLILITERS = 100;
/** ON expires this long after the stop timer is due, so that its fallback does not shorten a dose. */
const EXPIRY_MARGIN_MS = 1000;
/** A dose that an outage has delayed for longer no longer fits its bed. */
const MAX_DELAY_MS = 30_000;

type Dose = { milliliters: number };

function refuseDose(cell: Cell, reason: string) {
  const replyId = cell.state.get("pending").replyId;
  cell.state.delete("pending");
  if (replyId) cell.reply(replyId, { isStarted: false, reason, causeId: cell.message.causeId });
}

export const privateMethods = ["startPump", "handleRefusal", "stopPump"];

export default {
  dose(cell: Cell, { milliliters }: Dose) {
    if (milliliters <= 0 || milliliters > MAX_MILLILITERS)
      throw new RangeError(`a dose is above 0 and at most ${MAX_MILLILITERS} ml`);
    if (cell.state.get("pending"))
      return { isStarted: false, reason: "a dose is in progress", causeId: cell.message.causeId };
    const isCall = cell.message.kind === "call";
    cell.state.put("pending", {
      replyId: isCall ? cell.deferReply({ expiresInMs: 2 * MAX_DELAY_MS }) : null,
    });
    const options = { onReply: "startPump", onError: "handleRefusal", expiresInMs: MAX_DELAY_MS };
    cell.send(TANK, "reserve", { milliliters }, options);
  },
  startPump(cell: Cell, { payload: { milliliters }, reply }: CellSendReply<Dose>) {
    const { caller, causeId, receivedAt } = cell.message;
    if (!reply.isGranted) return refuseDose(cell, "the tank is empty");
    if (Date.now() - receivedAt > MAX_DELAY_MS) {
      cell.send(TANK, "refill", { milliliters });
      return refuseDose(cell, "the tank answered too late");
    }
    const delayMs = milliliters * MS_PER_MILLILITER;
    cell.emitText("pump", "ON", { expiresInMs: delayMs + EXPIRY_MARGIN_MS, fallback: "OFF" });
    cell.setTimer("stopPump", { delayMs, retry: "always" });
    cell.emit("dose", { milliliters, caller });
    cell.recordSample("milliliters", milliliters);
    const { replyId } = cell.state.get("pending");
    if (replyId) cell.reply(replyId, { isStarted: true, tankMilliliters: reply.level, causeId });
  },
  handleRefusal(cell: Cell, { message }: CellSendError<Dose>) {
    refuseDose(cell, message);
  },
  stopPump(cell: Cell) {
    cell.emitText("pump", "OFF");
    cell.state.delete("pending");
  },
};
