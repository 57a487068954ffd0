// A dosing pump. It runs only while its tank is known to hold enough, and within a daily cap.

import { setAlarm } from "./lib/alarm";
import { getRelayCommand, relayMethods, switchRelayOff, switchRelayOn } from "./lib/relay";

const MS_PER_MILLILITER = 100;
/** ON expires this long after the stop timer is due, so that its fallback does not shorten a dose. */
const EXPIRY_MARGIN_MS = 1000;
const MAX_DAILY_MILLILITERS = 500;
const MIN_TANK_LITERS = 1;
const MAX_TANK_LITERS = 200;
const TANK_READING_LIFETIME_MS = 10 * 60_000;

function getStatus(cell: Cell) {
  const usage = cell.state.get<{ date: string; milliliters: number }>("usage");
  return {
    on: getRelayCommand(cell) === "ON",
    millilitersToday: usage?.date === cell.getLocalTime().date ? usage.milliliters : 0,
    tankLiters: cell.state.get<number>("tankLiters") ?? null,
  };
}

function stopDose(cell: Cell) {
  cell.cancelTimer("stopDose");
  switchRelayOff(cell);
}

function tripInterlock(cell: Cell, message: string) {
  if (getStatus(cell).on) stopDose(cell);
  setAlarm(cell, "tank", message);
}

export const readOnly = ["getStatus"];
export const textPayload = ["acknowledgeRelay"];

export default {
  ...relayMethods,
  getStatus,
  stopDose,
  startDose(cell: Cell, { milliliters }: { milliliters: number }) {
    const { on, millilitersToday, tankLiters } = getStatus(cell);
    const total = millilitersToday + milliliters;
    if (milliliters <= 0) throw new RangeError("milliliters must be positive");
    if (on) throw new Error("a dose is already running");
    if ((tankLiters ?? 0) < MIN_TANK_LITERS) throw new Error("the tank level is low or unknown");
    if (total > MAX_DAILY_MILLILITERS) throw new Error(`${total} ml would exceed the daily cap`);
    cell.state.put("usage", { date: cell.getLocalTime().date, milliliters: total });
    const durationMs = milliliters * MS_PER_MILLILITER;
    switchRelayOn(cell, durationMs + EXPIRY_MARGIN_MS);
    cell.setTimer("stopDose", { delayMs: durationMs, retry: "always" });
    return getStatus(cell);
  },
  recordTankLevel(cell: Cell, liters: number) {
    if (liters < 0 || liters > MAX_TANK_LITERS) throw new RangeError(`${liters} l is impossible`);
    cell.state.put("tankLiters", liters);
    cell.setTimer("expireTankLevel", { delayMs: TANK_READING_LIFETIME_MS, retry: "always" });
    if (liters < MIN_TANK_LITERS) tripInterlock(cell, "the tank is low");
    else setAlarm(cell, "tank", null);
  },
  expireTankLevel(cell: Cell) {
    cell.state.delete("tankLiters");
    tripInterlock(cell, "the tank sensor has stopped reporting");
  },
};
