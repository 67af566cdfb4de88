// The freshness chart and the timeline of a job. They share one time axis: `range` has startMillis, endMillis and width.
import { createSvg } from "./dom.js";
import { formatCount, formatMillis, formatQuantity, formatTime } from "./format.js";
import { getSavedUnixMillis } from "./health.js";

const MARGIN = { left: 54, right: 8, top: 8, bottom: 22 };
const ROUND_LANE_HEIGHT = 26;
const MIN_TIME_LABEL_SPACING = 110;
const AXIS_UNITS = [[3_600_000, "h"], [60_000, "min"], [1_000, "s"], [1, "ms"]];

/** The steps of an epoch: a CSS class, a label, and the field that holds the step's end. */
export const EPOCH_STEPS = [
  ["step-wait", "wait for the previous commit or a round", "closed_micros"],
  ["step-stage", "stage and report", "reported_micros"],
  ["step-prepare", "prepare", "prepared_micros"],
  ["step-commit", "commit", "saved_micros"],
];

export function createFreshnessChart(epochs, job, range) {
  const samples = epochs.map((epoch) => ({
    time: getSavedUnixMillis(epoch),
    millis: epoch.freshness_ms,
    tooltip: `Epoch ${epoch.epoch}, saved at ${formatTime(getSavedUnixMillis(epoch))}\n` +
      `Its oldest record waited ${formatMillis(epoch.freshness_ms)}`,
  }));
  // During a stall no epoch arrives, so the line continues with the age of the oldest unsaved record.
  if (job.freshness_ms > (samples.at(-1)?.millis ?? 0)) {
    samples.push({ time: range.endMillis, millis: job.freshness_ms, tooltip: `Unsaved for ${formatMillis(job.freshness_ms)}` });
  }
  // The line starts where the first sample's record began to wait, because no sample precedes a long stall.
  if (samples.length > 0) {
    const time = Math.max(range.startMillis, samples[0].time - samples[0].millis);
    const millis = samples[0].millis - (samples[0].time - time);
    samples.unshift({ time, millis, tooltip: `Unsaved for ${formatMillis(millis)}` });
  }
  const maxMillis = Math.max(2 * job.epoch_interval_ms, ...samples.map((sample) => sample.millis));
  const { svg, getX, getY } = createFrame("Freshness over time", range, 180, MARGIN.top, maxMillis);
  if (samples.length > 0) {
    const points = samples.map((sample) => `${getX(sample.time)},${getY(sample.millis)}`).join(" ");
    const baseline = `${getX(samples.at(-1).time)},${getY(0)} ${getX(samples[0].time)},${getY(0)}`;
    svg.append(
      createSvg("polygon", { class: "area", points: `${points} ${baseline}` }),
      createSvg("polyline", { class: "line", points }),
      ...samples.map((sample) =>
        createSvg("circle", { class: "point", cx: getX(sample.time), cy: getY(sample.millis), r: 6, "data-tooltip": sample.tooltip })));
  }
  return svg;
}

/** One bar per epoch, at its close, split into the steps until it was saved; and above them one marker per round. */
export function createTimeline(epochs, rounds, job, range) {
  const visibleEpochs = epochs.filter((epoch) => epoch.scheduled_close_unix_ms >= range.startMillis);
  const maxMillis = Math.max(100, ...visibleEpochs.map((epoch) => epoch.saved_micros / 1_000));
  const { svg, getX, getY } = createFrame("Rounds and commits", range, 200, MARGIN.top + ROUND_LANE_HEIGHT, maxMillis);
  const intervalWidth = getX(range.startMillis + job.epoch_interval_ms) - getX(range.startMillis);
  const barWidth = Math.min(16, Math.max(1, 0.7 * intervalWidth));
  for (const epoch of visibleEpochs) {
    svg.append(createEpochBar(epoch, getX(epoch.scheduled_close_unix_ms), barWidth, getY));
  }
  rounds.forEach((round, index) => {
    const endMillis = round.aligned_unix_ms || (rounds[index + 1]?.opened_unix_ms ?? range.endMillis);
    if (endMillis >= range.startMillis) {
      const startX = getX(Math.max(range.startMillis, round.opened_unix_ms));
      svg.append(createRoundMarker(round, startX, Math.max(2, getX(endMillis) - startX), getY(0)));
    }
  });
  return svg;
}

function createEpochBar(epoch, x, width, getY) {
  const lines = [`Epoch ${epoch.epoch}: ${formatQuantity(epoch.row_count, "row")} in ${formatQuantity(epoch.file_count, "file")}`];
  let startMillis = 0;
  const segments = EPOCH_STEPS.map(([name, label, field]) => {
    const endMillis = Math.max(startMillis, epoch[field] / 1_000);
    const segment = createSvg("rect", { class: name, x, width, y: getY(endMillis), height: getY(startMillis) - getY(endMillis) });
    lines.push(`${label}: ${formatMillis(endMillis - startMillis)}`);
    startMillis = endMillis;
    return segment;
  });
  return createSvg("g", { class: "epoch", "data-tooltip": lines.join("\n") }, segments);
}

function createRoundMarker(round, x, width, baselineY) {
  const outcome = round.aligned_unix_ms
    ? `${formatQuantity(round.member_count, "writer")} aligned in ${formatMillis(round.aligned_unix_ms - round.opened_unix_ms)}`
    : "Not aligned";
  return createSvg("g", { class: "round-marker", "data-tooltip": `Round ${round.round.number}: ${round.reason}\n${outcome}` },
    createSvg("rect", { class: "round-span", x, width, y: MARGIN.top + 9, height: baselineY - MARGIN.top - 9 }),
    createSvg("circle", { class: "round", cx: x + 1, cy: MARGIN.top + 4, r: 10 }),
    createSvg("text", { x: x + 1, y: MARGIN.top + 8, "text-anchor": "middle" }, formatCount(round.round.number % 1_000)));
}

/** Returns an SVG element with both axes, and the functions from a time and a duration to its coordinates. */
function createFrame(label, range, height, plotTop, maxMillis) {
  const [unitMillis, unit] = AXIS_UNITS.find(([millis]) => maxMillis >= 2 * millis) ?? AXIS_UNITS.at(-1);
  const tickMillis = unitMillis * chooseTickStep(maxMillis / 4 / unitMillis);
  const axisMillis = tickMillis * Math.ceil(maxMillis / tickMillis);
  const plotWidth = range.width - MARGIN.left - MARGIN.right;
  const spanMillis = range.endMillis - range.startMillis;
  const getX = (unixMillis) => MARGIN.left + (plotWidth * (unixMillis - range.startMillis)) / spanMillis;
  const getY = (millis) => plotTop + (height - MARGIN.bottom - plotTop) * (1 - millis / axisMillis);

  const svg = createSvg("svg", { class: "chart", viewBox: `0 0 ${range.width} ${height}`, role: "img", "aria-label": label });
  for (let millis = 0; millis <= axisMillis; millis += tickMillis) {
    svg.append(
      createSvg("line", { class: "grid", x1: MARGIN.left, x2: range.width - MARGIN.right, y1: getY(millis), y2: getY(millis) }),
      createSvg("text", { x: MARGIN.left - 8, y: getY(millis) + 4, "text-anchor": "end" }, millis ? `${millis / unitMillis} ${unit}` : "0"));
  }
  const timeStep = Math.max(1_000, chooseTickStep((spanMillis * MIN_TIME_LABEL_SPACING) / plotWidth));
  for (let time = Math.ceil(range.startMillis / timeStep) * timeStep; getX(time) < range.width - 30; time += timeStep) {
    svg.append(createSvg("text", { x: getX(time), y: height - 4, "text-anchor": "middle" }, formatTime(time)));
  }
  return { svg, getX, getY };
}

/** The smallest of 1, 2 and 5 times a power of ten that is at least `minimum`. */
function chooseTickStep(minimum) {
  const magnitude = 10 ** Math.floor(Math.log10(minimum));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minimum);
}
