// The card of the tables that some jobs write to, with their maintenance.
import { createBadge, createCard, createTable } from "./components.js";
import { createHtml } from "./dom.js";
import { formatCount, formatMillis, formatQuantity } from "./format.js";

const TASK_SEVERITIES = { off: "idle", blocked: "warn", failing: "bad" };

/** As in the alert EpochsinkCompactionBehind. */
const MAX_BACKLOG_AGE_MILLIS = 300_000;

/** A table that its committer has not loaded has no tasks, and no figures. */
const renderIfLoaded = (render) => (table) => (table.tasks.length > 0 ? render(table) : "–");

const COLUMNS = [
  { title: "Table", kind: "name", render: (table) => table.table },
  { title: "Live files", kind: "number", render: renderIfLoaded((table) => formatCount(table.live_file_count)) },
  { title: "Compaction backlog", kind: "number", render: renderIfLoaded(renderBacklog) },
  { title: "Snapshots", kind: "number", render: renderIfLoaded((table) => formatCount(table.snapshot_count)) },
  { title: "Maintenance", kind: "wrap", render: renderIfLoaded(renderTasks) },
];

export function createTableCard(jobs) {
  const tables = jobs.flatMap(({ committer }) => [committer, committer.dead_letter_table]).filter(Boolean);
  const tablesByName = new Map(tables.map((table) => [table.table, table]));
  return createCard("tables", "Tables", "", createTable(COLUMNS, [...tablesByName.values()], "No tables."));
}

function renderBacklog(table) {
  if (table.backlog_file_count === 0) return "none";
  const label = `${formatQuantity(table.backlog_file_count, "file")}, ${formatMillis(table.backlog_age_ms)}`;
  return table.backlog_age_ms > MAX_BACKLOG_AGE_MILLIS ? createBadge({ label, severity: "warn" }) : label;
}

function renderTasks(table) {
  const tasks = table.tasks.filter((task) => task.state !== "on");
  return tasks.length === 0 ? "All tasks are on." : tasks.map((task) => createHtml("div", {},
    createBadge({ label: `${task.name} ${task.state}`, severity: TASK_SEVERITIES[task.state] }), ` ${task.reason}`));
}
