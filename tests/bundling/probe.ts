// A cell with a large npm dependency.

import { z } from "zod";

const Reading = z.object({ ph: z.number().min(0).max(14) });

export default {
  record(cell: Cell, payload: unknown) {
    cell.state.put("ph", Reading.parse(payload).ph);
  },
};
