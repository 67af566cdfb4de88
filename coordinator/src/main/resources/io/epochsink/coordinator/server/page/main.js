// Polls the coordinator, and shows the view that the URL's fragment selects: "#/" or "#/jobs/NAME".
import { updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { JobHistory } from "./history.js";
import { renderJob } from "./job.js";
import { renderOverview } from "./overview.js";
import { refreshTooltip } from "./tooltip.js";

const POLL_INTERVAL_MILLIS = 1_000;
const REQUEST_TIMEOUT_MILLIS = 5_000;
/** A node waits at most 800 ms for the status of the others. */
const OVERDUE_MILLIS = 1_000;
/** The horizontal padding of the content and of a card, as in style.css. */
const CHART_INSET_PIXELS = 82;

const content = document.getElementById("content");
const errorBanner = document.getElementById("error");
let currentView = null;

function openView() {
  const jobName = /^#\/jobs\/([\w.-]+)$/.exec(location.hash)?.[1];
  currentView = { jobName, history: new JobHistory() };
  document.title = jobName ? `${jobName} · epochsink` : "epochsink";
  document.getElementById("breadcrumb").textContent = jobName ?? "";
  content.replaceChildren();
  pollStatus(currentView);
}

async function pollStatus(view) {
  while (view === currentView) {
    const overdueTimer = setTimeout(() => view === currentView && document.body.classList.add("stale"), OVERDUE_MILLIS);
    const result = await fetchStatus(view.jobName ? `api/jobs/${view.jobName}` : "api/cluster");
    clearTimeout(overdueTimer);
    if (view === currentView) {
      showResult(view, result);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}

/** Returns either `status` and the coordinator's `nowMillis`, or `error`. */
async function fetchStatus(path) {
  try {
    const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    if (!response.ok) {
      return { error: `The coordinator answered: ${await response.text()}`, isMissing: response.status === 404 };
    }
    // The header is truncated to whole seconds, so this is its upper bound.
    return { status: await response.json(), nowMillis: Date.parse(response.headers.get("Date")) + 1_000 };
  } catch {
    return { error: "This coordinator does not answer. Anything shown below is out of date; try another node." };
  }
}

function showResult(view, { status, nowMillis, error, isMissing }) {
  errorBanner.hidden = !error;
  errorBanner.textContent = error ?? "";
  document.body.classList.toggle("stale", Boolean(error));
  if (isMissing) {
    content.replaceChildren();
  }
  if (error) {
    return;
  }
  const focusedLink = content.contains(document.activeElement) ? document.activeElement.href : undefined;
  document.getElementById("connection").textContent = `updated ${formatTime(nowMillis)} UTC`;
  if (view.jobName) {
    view.history.addStatus(status);
    updateChildren(content, renderJob(status, view.history, nowMillis, content.clientWidth - CHART_INSET_PIXELS));
  } else {
    updateChildren(content, renderOverview(status, nowMillis));
  }
  refreshTooltip();
  // Rows are updated by index, so after a change of their order the focused element is another job's link.
  if (focusedLink && document.activeElement.href !== focusedLink) {
    [...content.querySelectorAll("a")].find((link) => link.href === focusedLink)?.focus({ preventScroll: true });
  }
}

addEventListener("hashchange", openView);
openView();
