// Usage: node websocket_client.js URL TOKEN NAME COUNT
// Publishes COUNT numbers at once with MQTT.js, and prints the echoes that it receives.

import { createRequire } from "node:module";

// Node-RED depends on MQTT.js.
const mqtt = createRequire(new URL("node-red/", import.meta.url))("mqtt");

async function exchangeMessages([url, password, name, count]) {
  const options = { username: "page", password, protocolVersion: 5, reconnectPeriod: 0 };
  const client = await mqtt.connectAsync(url, options);
  const echoes = [];
  const completion = new Promise((resolve) => {
    client.on("message", (_, payload) => echoes.push(Number(payload)) === Number(count) && resolve());
  });
  await client.subscribeAsync(`cells/recorder/${name}/events/echo`, { qos: 2 });
  for (let index = 0; index < count; index++)
    client.publish(`cells/recorder/${name}/echo`, String(index), { qos: 2 });
  await completion;
  await client.endAsync();
  console.log(JSON.stringify(echoes));
}

exchangeMessages(process.argv.slice(2));
