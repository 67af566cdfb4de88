// Values derived from a job's status.
import { formatMillis } from "./format.js";

const MAX_HEALTHY_COMMIT_MILLIS = 3_000;

/** Without a saved-through time, the lag is a lower bound. */
export function formatSourceLag(job) {
  if (typeof job.source_lag_ms !== "number") return "–";
  return (job.saved_through_unix_ms === null ? "over " : "") + formatMillis(job.source_lag_ms);
}

/** The label and severity of a job. A running job that something delays is shown as blocked. */
export function classifyJob(job) {
  if (job.phase === "failed") return { label: "failed", severity: "bad" };
  if (job.phase === "paused") return { label: "paused", severity: "idle" };
  if (job.phase !== "running") return { label: job.phase, severity: "warn" };
  return job.blocked_by ? { label: "blocked", severity: "warn" } : { label: "running", severity: "good" };
}

/** The rate over the last saved epochs. It falls during a stall, because the time since then counts. */
export function computeRowsPerSecond(job) {
  const epochs = job.recent_epochs.slice(-10);
  if (epochs.length < 2 || job.phase === "paused" || job.phase === "failed") return 0;
  const spanMillis = epochs.at(-1).scheduled_close_unix_ms - epochs[0].scheduled_close_unix_ms;
  const stallMillis = Math.max(0, job.freshness_ms - job.epoch_interval_ms - MAX_HEALTHY_COMMIT_MILLIS);
  const startMillis = epochs[0].scheduled_close_unix_ms + stallMillis;
  const rowCount = epochs.filter((epoch) => epoch.scheduled_close_unix_ms > startMillis).reduce((sum, epoch) => sum + epoch.row_count, 0);
  return spanMillis > 0 ? (1_000 * rowCount) / spanMillis : 0;
}

export function getSavedUnixMillis(epoch) {
  return epoch.scheduled_close_unix_ms + epoch.saved_micros / 1_000;
}

export function getLogFraction(writer) {
  return writer.max_log_bytes > 0 ? writer.log_bytes / writer.max_log_bytes : 0;
}
