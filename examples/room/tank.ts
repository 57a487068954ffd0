// The acid tank that all dosers share. It never grants more than it holds, and pages when it runs low.

const LOW_MILLILITERS = 500;

type Amount = { milliliters: number };

function getLevel(cell: Cell) {
  return cell.state.get<number>("level") ?? 0;
}

function setLevel(cell: Cell, level: number) {
  if (level < LOW_MILLILITERS && getLevel(cell) >= LOW_MILLILITERS)
    cell.send("$sink/pager", "post", { source: cell.name, summary: "the tank is low" });
  cell.state.put("level", level);
  cell.recordSample("level", level);
}

export const readOnly = ["getLevel"];

export default {
  getLevel,
  refill(cell: Cell, { milliliters }: Amount) {
    if (milliliters <= 0) throw new RangeError("milliliters must be positive");
    setLevel(cell, getLevel(cell) + milliliters);
    return getLevel(cell);
  },
  reserve(cell: Cell, { milliliters }: Amount) {
    if (!cell.message.source?.startsWith("doser/")) throw new Error("only a doser can reserve");
    const isGranted = milliliters <= getLevel(cell);
    if (isGranted) setLevel(cell, getLevel(cell) - milliliters);
    return { isGranted, level: getLevel(cell) };
  },
};
