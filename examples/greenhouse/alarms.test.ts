import { TestCell, assert, test } from "cellswarm:test";

const ALARM_COUNT = 2000;

test("alarms beyond one cell's capacity are listed on further pages until they are cleared", () => {
  const pages = ["site", "2", "3"].map((name) => new TestCell("alarms.ts", `alarms/${name}`));
  const listSources = (page: TestCell): string[] =>
    page.call("list").map((alarm: { source: string }) => alarm.source);
  function reportAlarms(message: string | null) {
    for (let index = 0; index < ALARM_COUNT; index++) {
      pages[0].call("report", { source: `doser/${index}`, kind: "relay", message });
      assert.equal(pages[0].takeEvents().at(-1)?.payload.message, message);
      for (const page of pages) page.deliverSends(...pages);
    }
  }

  reportAlarms("the relay does not confirm its command");
  const sources = pages.flatMap(listSources).filter((source) => source.startsWith("doser/"));
  assert.equal([sources.length, new Set(sources).size], [ALARM_COUNT, ALARM_COUNT]);
  assert.equal(listSources(pages[0]).slice(0, 2), ["alarms/2", "alarms/3"]);
  reportAlarms(null);
  assert.equal(pages.flatMap(listSources), []);
});
