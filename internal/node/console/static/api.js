// Reads the API of whoever served the page: a replica, or a verified console.
// Where that needs a token, the browser has asked for it before it got this page,
// and sends it with every request.

const base = location.origin + location.pathname;
let clockSkewMs = 0;

// ownRegion is the region whose agent served the page, if an agent did.
export const ownRegion = Number(location.pathname.match(/^\/console\/(\d+)\/$/)?.[1]) || undefined;

// now is the time by that server's clock, so a wrong desk clock changes no age.
export const now = () => Date.now() + clockSkewMs;

function noteClock(response) {
  const skewMs = Date.parse(response.headers.get('Date')) + 500 - Date.now();
  // The header counts whole seconds, so a small difference means nothing.
  if (Math.abs(skewMs) < 1500) clockSkewMs = 0;
  else if (Math.abs(skewMs - clockSkewMs) > 1500) clockSkewMs = skewMs;
}

// get returns a path's JSON. Its error has the API's code, or "unreachable".
export async function get(path, timeoutMs = 30000) {
  let response, body;
  try {
    const askedMs = performance.now();
    response = await fetch(new URL(path, base), { signal: AbortSignal.timeout(timeoutMs) });
    if (performance.now() - askedMs < 1000) noteClock(response);
    body = await response.json();
  } catch {
    body = { code: 'unreachable', error: 'there is no answer' };
    response = undefined;
  }
  if (!response?.ok) throw Object.assign(new Error(body.error), { code: body.code });
  return body;
}

const retryMs = 1000;

// lasting fetches what never changes once it can be read. Each call of the
// result returns {value} or {error} or neither, and tries again if need be.
export function lasting(load) {
  let result = {};
  let nextTry = 0;
  return () => {
    if (!result.value && performance.now() >= nextTry) {
      nextTry = Infinity;
      load().then((value) => ({ value }), (error) => ({ error })).then((r) => {
        result = r;
        nextTry = performance.now() + retryMs;
        dispatchEvent(new Event('refresh'));
      });
    }
    return result;
  };
}
