// Shows times in the reader's zone. On a live page, it also applies the changes of each refresh in place, so that
// focus, selection, scrolling and open details survive.

const REFRESH_INTERVAL_MS = Number(document.body.dataset.refreshMs);
const STALE_TIMEOUT_MS = Math.max(10000, REFRESH_INTERVAL_MS);

function localizeTimes(root) {
  const format = new Intl.DateTimeFormat("en-GB", {
    year: "numeric", month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", timeZoneName: "short",
  });
  for (const element of root.querySelectorAll("[data-time-ms]")) {
    element.textContent = format.format(Number(element.dataset.timeMs));
  }
}

function getKey(node) {
  return `${node.nodeName} ${node.id || node.cells?.[0].textContent || node.getAttribute?.("href") || ""}`;
}

function updateNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = source.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (name !== "open" && !source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) node.setAttribute(name, value);

  const unmatched = Map.groupBy(node.childNodes, getKey);
  const pairs = [...source.childNodes].map((child) => [unmatched.get(getKey(child))?.shift(), child]);
  [...unmatched.values()].flat().forEach((child) => child.remove());
  let next = node.firstChild;
  for (const [child, sourceChild] of pairs) {
    if (child) updateNode(child, sourceChild);
    if (child === next) next = next.nextSibling;
    else node.insertBefore(child ?? sourceChild, next);
  }
}

function isPaused() {
  return document.getElementById("pause").checked;
}

async function refreshPage() {
  if (isPaused()) return setTimeout(refreshPage, REFRESH_INTERVAL_MS);
  const banner = document.getElementById("stale");
  const timer = setTimeout(() => (banner.hidden = false), STALE_TIMEOUT_MS);
  try {
    const response = await fetch(location.href);
    const source = new DOMParser().parseFromString(await response.text(), "text/html");
    localizeTimes(source);
    for (const selector of ["main", "header #date"]) {
      const [node, sourceNode] = [document, source].map((root) => root.querySelector(selector));
      if (node && sourceNode && !isPaused()) updateNode(node, sourceNode);
    }
    if (!source.querySelector("main")) throw new Error("the reply is no page");
    banner.hidden = true;
  } catch {
    banner.hidden = false;
  }
  clearTimeout(timer);
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

localizeTimes(document);
addEventListener("beforeprint", () => document.querySelectorAll("details").forEach((details) => (details.open = true)));
if (REFRESH_INTERVAL_MS) setTimeout(refreshPage, REFRESH_INTERVAL_MS);
