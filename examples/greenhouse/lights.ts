// The lights of one room: by default on for 18 hours from 06:00 local time.

import { setAlarm } from "./lib/alarm";
import { relayMethods, switchRelayOff, switchRelayOn } from "./lib/relay";

/** The command is repeated, because ON expires, at the latest in an outage. */
const RENEWAL_PERIOD_MS = 5 * 60_000;

interface Photoperiod {
  startHour: number;
  hours: number;
}

/** Derives the command from the time of day, so it is safe to run late or twice. */
function updateLights(cell: Cell) {
  const { startHour, hours } = cell.state.get<Photoperiod>("photoperiod") ?? {
    startHour: 0,
    hours: 0,
  };
  const on = (cell.getLocalTime().hour - startHour + 24) % 24 < hours;
  if (on) switchRelayOn(cell, 3 * RENEWAL_PERIOD_MS);
  else switchRelayOff(cell);
  setAlarm(
    cell,
    "time",
    cell.isTimeVerified ? null : "the time may be wrong; run `cellswarm time set`",
  );
  return { on };
}

export const textPayload = ["acknowledgeRelay"];

export default {
  ...relayMethods,
  updateLights,
  configure(cell: Cell, { startHour, hours }: Photoperiod = { startHour: 6, hours: 18 }) {
    if (
      ![startHour, hours].every((value) => Number.isInteger(value) && value >= 0 && value <= 24)
    ) {
      throw new RangeError("startHour and hours must be integers from 0 to 24");
    }
    cell.state.put("photoperiod", { startHour, hours });
    const options = { method: "updateLights", retry: "always" } as const;
    cell.setTimer("start", { cron: `0 ${startHour % 24} * * *`, ...options });
    cell.setTimer("end", { cron: `0 ${(startHour + hours) % 24} * * *`, ...options });
    cell.setTimer("renew", { periodMs: RENEWAL_PERIOD_MS, ...options });
    return updateLights(cell);
  },
};
