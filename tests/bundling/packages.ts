// A cell with packages that read the clock while loading, read `process.env`, or compute their exports.

import { produce } from "immer";
import * as lodash from "lodash";
import * as statistics from "simple-statistics";

export default {
  summarize(_: Cell, readings: number[]) {
    const extended = produce(readings, (draft) => void draft.push(9));
    return { pairs: lodash.chunk(readings, 2), median: statistics.median(extended) };
  },
};
