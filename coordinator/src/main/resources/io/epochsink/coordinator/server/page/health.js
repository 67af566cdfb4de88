// Values derived from a job's status.
import { formatMillis } from "./format.js";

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

/** The rate over the last saved epochs, or 0 if the job is not saving any. */
export function computeRowsPerSecond(job) {
  const epochs = job.recent_epochs.slice(-10);
  if (epochs.length < 2 || classifyJob(job).severity !== "good") return 0;
  const millis = epochs.at(-1).scheduled_close_unix_ms - epochs[0].scheduled_close_unix_ms;
  return millis > 0 ? (1_000 * epochs.slice(1).reduce((sum, epoch) => sum + epoch.row_count, 0)) / millis : 0;
}

export function getSavedUnixMillis(epoch) {
  return epoch.scheduled_close_unix_ms + epoch.saved_micros / 1_000;
}

export function getLogFraction(writer) {
  return writer.max_log_bytes > 0 ? writer.log_bytes / writer.max_log_bytes : 0;
}
