// The view of the whole cluster. Jobs that need attention come first.
import { createBadge, createCard, createTable, createTile } from "./components.js";
import { createHtml, createSvg } from "./dom.js";
import { formatCount, formatMillis, formatQuantity } from "./format.js";
import { classifyJob, computeRowsPerSecond, formatOpenDeadLetters, formatSourceLag } from "./health.js";
import { createTableCard } from "./tables.js";

const SEVERITY_ORDER = ["bad", "warn", "good", "idle"];

const JOB_COLUMNS = [
  { title: "Job", kind: "name", render: (job) => createHtml("a", { href: `#/jobs/${encodeURIComponent(job.name)}` }, job.name) },
  { title: "State", render: (job) => createBadge(classifyJob(job)) },
  { title: "Freshness", kind: "number", render: (job) => (job.freshness_ms ? formatMillis(job.freshness_ms) : "–") },
  { title: "Blocked by", kind: "wrap", render: (job) => job.blocked_by },
  { title: "Table", kind: "name", render: (job) => job.table },
  { title: "Owner", render: (job) => job.owner || "none" },
  { title: "Writers", kind: "number", render: (job) => `${job.writer_count} / ${job.target_writer_count}` },
  { title: "Saved epoch", kind: "number", render: (job) => formatCount(job.saved_epoch) },
  { title: "Rows/s", kind: "number", render: (job) => formatCount(job.rows_per_second) },
  { title: "Source lag", kind: "number", render: formatSourceLag },
  { title: "Open dead letters", kind: "number", render: formatOpenDeadLetters },
  { title: "Last epochs", render: createSparkline },
];

const NODE_COLUMNS = [
  { title: "Node", render: (node) => node.id },
  { title: "State", render: (node) => createBadge(node.state) },
  { title: "Raft role", render: (node) => node.raft_role },
  { title: "Address", render: (node) => node.address || "–" },
  { title: "Jobs", kind: "number", render: (node) => formatCount(node.jobs.length) },
  { title: "Commits to", kind: "wrap", render: (node) => node.tables.join(", ") },
];

/** `nowMillis` is on the coordinator's clock. */
export function renderOverview(cluster, nowMillis) {
  const nodes = cluster.nodes.map((node) => ({ ...node, state: classifyNode(node, cluster.has_quorum) }));
  const nodeCard = createCard("nodes", "Coordinator nodes", `as ${cluster.answered_by} sees them`,
    createTable(NODE_COLUMNS, nodes, "This node is not a member of a cluster yet."));
  if (!cluster.has_quorum) {
    return [
      createHtml("p", { class: "banner bad" }, createHtml("strong", {}, "No quorum"), cluster.blocked_by),
      nodeCard,
    ];
  }
  const getRank = (job) => SEVERITY_ORDER.indexOf(classifyJob(job).severity);
  const jobs = cluster.jobs.map((job) => ({ ...job, rows_per_second: computeRowsPerSecond(job, nowMillis) }))
    .sort((left, right) => getRank(left) - getRank(right));
  return [
    createTiles(jobs, cluster.nodes),
    createCard("jobs", "Jobs", "", createTable(JOB_COLUMNS, jobs, "No jobs. Create one with: epochsink job submit FILE")),
    createTableCard(cluster.jobs),
    nodeCard,
  ];
}

function createTiles(jobs, nodes) {
  const sumOver = (getValue) => jobs.reduce((sum, job) => sum + getValue(job), 0);
  const countJobs = (...severities) => jobs.filter((job) => severities.includes(classifyJob(job).severity)).length;
  const [stalest] = jobs.filter((job) => job.phase !== "paused").sort((a, b) => b.freshness_ms - a.freshness_ms);
  const leader = nodes.find((node) => node.raft_role === "leader");
  return createHtml("div", { class: "tiles" },
    createTile("Jobs running", `${countJobs("good")} / ${jobs.length}`,
      `${countJobs("bad", "warn")} with a problem, ${countJobs("idle")} paused`, countJobs("bad", "warn") > 0 ? "warn" : ""),
    createTile("Worst freshness", stalest ? formatMillis(stalest.freshness_ms) : "–", stalest?.name ?? "no active job"),
    createTile("Rows per second", formatCount(sumOver((job) => job.rows_per_second)),
      `${formatCount(sumOver((job) => job.saved_row_count))} saved`),
    createTile("Writers", formatCount(sumOver((job) => job.session_count)),
      formatQuantity(sumOver((job) => job.standby_count), "standby")),
    createTile("Nodes live", `${nodes.filter((node) => node.live).length} / ${nodes.length}`,
      leader ? `${leader.id} is the leader` : "election in progress", nodes.every((node) => node.live) ? "" : "bad"));
}

function classifyNode(node, hasQuorum) {
  if (node.is_disk_stalled) return { label: "disk stalled", severity: "bad" };
  if (!hasQuorum) return { label: "unknown", severity: "idle" };
  if (!node.live) return { label: "down", severity: "bad" };
  if (node.is_slow) return { label: "slow", severity: "warn" };
  return node.draining ? { label: "draining", severity: "warn" } : { label: "live", severity: "good" };
}

/** One bar per epoch, whose full height is a freshness of four epoch intervals. */
function createSparkline(job) {
  const height = 18;
  return createSvg("svg", { class: "sparkline", width: 70, height, role: "img", "aria-label": "Recent freshness" },
    job.recent_epochs.map((epoch, index) => {
      const fraction = epoch.freshness_ms / (4 * job.epoch_interval_ms);
      const barHeight = Math.max(2, height * Math.min(1, fraction));
      return createSvg("rect", {
        class: fraction > 1 ? "lagging" : "step-commit",
        x: 7 * index, y: height - barHeight, width: 5, height: barHeight, rx: 1,
        "data-tooltip": `Epoch ${epoch.epoch}: ${formatMillis(epoch.freshness_ms)}`,
      });
    }));
}
