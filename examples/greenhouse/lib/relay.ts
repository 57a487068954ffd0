// A relay that receives ON or OFF over MQTT, and reports the state that it has switched to.

import { setAlarm } from "./alarm";

const ACKNOWLEDGEMENT_TIMEOUT_MS = 5000;

type RelayState = "ON" | "OFF";

export function getRelayCommand(cell: Cell): RelayState {
  return cell.state.get("relay") ?? "OFF";
}

/** ON falls back to OFF after `lifetimeMs` or when the cell is deleted, even if no method can run. */
export function switchRelayOn(cell: Cell, lifetimeMs: number) {
  emitCommand(cell, "ON", lifetimeMs);
}

export function switchRelayOff(cell: Cell) {
  emitCommand(cell, "OFF");
}

function emitCommand(cell: Cell, command: RelayState, expiresInMs?: number) {
  cell.state.put("relay", command);
  cell.emitText("relay", command, { expiresInMs, fallback: "OFF" });
  awaitAcknowledgement(cell);
}

function awaitAcknowledgement(cell: Cell) {
  // Setting the timer again would let a relay that repeats a wrong state postpone the alarm.
  if (cell.state.get("isRelayUnconfirmed")) return;
  cell.state.put("isRelayUnconfirmed", true);
  cell.setTimer("reportRelayFault", { delayMs: ACKNOWLEDGEMENT_TIMEOUT_MS, retry: "always" });
}

export const relayMethods = {
  acknowledgeRelay(cell: Cell, state: RelayState) {
    // A different state may be a late answer to the previous command.
    if (state !== getRelayCommand(cell)) return awaitAcknowledgement(cell);
    cell.state.delete("isRelayUnconfirmed");
    cell.cancelTimer("reportRelayFault");
    setAlarm(cell, "relay", null);
  },
  reportRelayFault(cell: Cell) {
    setAlarm(cell, "relay", "the relay does not confirm its command");
  },
};
