// Requests to the node that served the page. The token lasts as long as the browser tab.

export const TOKEN_KEY = "cellswarm-token";

export async function sendRequest(path, options = {}) {
  const headers = {
    ...options.headers,
    Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
  };
  const response = await fetch(path, { ...options, headers });
  if (response.ok) return response;
  const { error: code, message } = await response.json();
  throw Object.assign(new Error(`${code}: ${message}`), { code });
}

export async function requestJson(path, options) {
  return (await sendRequest(path, options)).json();
}

export function formatCellPath(cell, ...suffixes) {
  return `/v1/cells/${[...cell.split("/"), ...suffixes].map(encodeURIComponent).join("/")}`;
}

/** Yields the events of `cell` after the token `after`, until the stream ends. */
export async function* streamEvents(cell, after, signal) {
  const response = await sendRequest(formatCellPath(cell, "events"), {
    headers: { "Last-Event-ID": after },
    signal,
  });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let remainder = "";
  for (let chunk; !(chunk = await reader.read()).done;) {
    const messages = (remainder + chunk.value).split("\n\n");
    remainder = messages.pop();
    for (const message of messages) {
      const [, token, name, data] = /^id: (\S+)\nevent: (\S+)\ndata: (.*)$/s.exec(message) ?? [];
      if (token) yield { token, name, payload: data.replaceAll("\ndata: ", "\n") };
    }
  }
}
