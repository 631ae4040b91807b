// The two requests that the console makes. The browser adds the viewer's login to each.

/** An answer is cut off at this many characters, which cancels its query. */
const MAX_ANSWER = 4e6;

/** Only an error with a `sqlstate` is the node's own answer. */
const failure = ({ message, hint, sqlstate }) => Object.assign(new Error(hint ? `${message}. ${hint}` : message), { sqlstate });

async function request(path, options) {
  // The page's own address may hold a password, and then a relative one would be refused.
  const response = await fetch(new URL(path, location.origin + location.pathname), options);
  if (response.ok) return response;
  throw failure(await response.json().catch(() => ({ message: `${response.status} ${response.statusText}` })));
}

export async function overview(choices) {
  const options = { signal: AbortSignal.timeout(30_000) };
  return (await request(`console/overview?${new URLSearchParams(choices)}`, options)).json();
}

/** Keeps as text the integers that a JavaScript number would round. */
function exactly(_, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) && context ? context.source : value;
}

/** Keeps every number as the text that the server wrote, since a JavaScript number holds few `numeric`s exactly. */
function asWritten(_, value, context) {
  return typeof value === "number" && context ? context.source : value;
}

/** Runs one statement. It gives `columns` and `rows`, or else the `command` that it was. With `once`, the node refuses the browser's own repeat. */
export async function sql(query, { parameters = [], settings = {}, signal, numbersAsText = false, once = false } = {}) {
  const reviver = numbersAsText ? asWritten : exactly;
  const response = await request(`sql?${new URLSearchParams({ ...settings, late_errors: "body" })}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", ...(once && { "Trefoil-Request": crypto.getRandomValues(new Uint32Array(4)).join() }) },
    body: JSON.stringify({ query, parameters }),
    signal,
  });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  while (text.length < MAX_ANSWER) {
    const { value, done } = await reader.read();
    if (done) {
      const answer = JSON.parse(text, reviver);
      if (answer.error) throw failure(answer.error);
      return answer;
    }
    text += value;
  }
  reader.cancel();
  // Each row begins a line.
  const end = text.lastIndexOf(",\n");
  if (end < 0) throw new Error("The first row is too long to show.");
  return { ...JSON.parse(`${text.slice(0, end)}]}`, reviver), isCut: true };
}

/** A query's rows as objects. */
export async function records(query, parameters) {
  const { columns, rows } = await sql(query, { parameters, signal: AbortSignal.timeout(30_000) });
  return rows.map((row) => Object.fromEntries(columns.map(({ name }, at) => [name, row[at]])));
}

/** Calls `step` for as long as the page is open and can be seen. It says how many seconds to wait in between. */
export async function keepCalling(step) {
  for (;;) {
    const seconds = document.hidden ? 0.5 : await step();
    await new Promise((resolve) => setTimeout(resolve, 1000 * seconds));
  }
}
