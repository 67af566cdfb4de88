// The grid of a job's writers: one cell each, grouped by process.
import { createCard, createLegend } from "./components.js";
import { createHtml } from "./dom.js";
import { formatBytes, formatQuantity } from "./format.js";
import { getLogFraction } from "./health.js";

const LOG_WARNING_FRACTION = 0.6;
/** Below this many writers per process, labels would take more space than the cells. */
const MIN_GROUP_SIZE = 8;

const LABELS_BY_STATE = {
  reporting: "reporting",
  lagging: "late",
  "log-filling": "log nearly full",
  joined: "joined",
  standby: "standby",
  excluded: "excluded",
  absent: "absent",
};

export function createWriterCard(job) {
  const collator = new Intl.Collator("en", { numeric: true });
  const writers = job.writers.toSorted((left, right) => collator.compare(left.writer_id, right.writer_id));
  const members = writers.filter((writer) => writer.state === "member");
  const lateEpoch = job.missing_slices.length > 0 ? Math.min(...members.map((writer) => writer.reported_epoch)) : -1;
  const cellsByProcess = new Map();
  const countsByState = new Map();
  const addCell = (process, state, tooltip) => {
    if (!cellsByProcess.has(process)) cellsByProcess.set(process, []);
    cellsByProcess.get(process).push(createHtml("i", { class: `cell ${state}`, "data-tooltip": tooltip }));
    countsByState.set(state, (countsByState.get(state) ?? 0) + 1);
  };
  for (const writer of writers) {
    const state = classifyWriter(writer, lateEpoch);
    addCell(writer.process, state, describeWriter(writer, state));
  }
  const isGrouped = writers.length >= MIN_GROUP_SIZE * cellsByProcess.size;
  const expectedCount = Math.min(job.target_writer_count, job.slice_count || Infinity);
  for (let index = writers.length; index < expectedCount; index++) {
    addCell("not connected", "absent", "The job expects a writer that is not connected");
  }

  const legend = Object.entries(LABELS_BY_STATE)
    .filter(([state]) => countsByState.has(state))
    .map(([state, label]) => [state, `${countsByState.get(state)} ${label}`]);
  const groups = isGrouped ? [...cellsByProcess] : [["", [...cellsByProcess.values()].flat()]];
  return createCard("writers", "Writers", createLegend(legend),
    createHtml("div", { class: isGrouped ? "processes" : "" }, groups.map(([process, cells]) =>
      createHtml("div", {}, createHtml("div", { class: "process" }, process), createHtml("div", { class: "cells" }, cells)))));
}

function classifyWriter(writer, lateEpoch) {
  if (writer.state !== "member") return writer.state;
  if (writer.reported_epoch <= lateEpoch) return "lagging";
  return getLogFraction(writer) > LOG_WARNING_FRACTION ? "log-filling" : "reporting";
}

function describeWriter(writer, state) {
  const lines = [`${writer.writer_id}: ${LABELS_BY_STATE[state] ?? state}`, `Process ${writer.process}`];
  if (writer.state === "member") {
    lines.push(`${formatQuantity(writer.slice_count, "slice")}, reported epoch ${writer.reported_epoch}`);
    lines.push(`Log ${formatBytes(writer.log_bytes)} of ${formatBytes(writer.max_log_bytes)}`);
  }
  return lines.join("\n");
}
