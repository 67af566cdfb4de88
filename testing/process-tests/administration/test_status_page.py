"""The status page's modules in a browser, with fixed inputs."""

import functools
import http.server
import json
import re
import shutil
import subprocess
import threading

import pytest

from cluster import REPOSITORY

PAGE_DIRECTORY = REPOSITORY / "coordinator/src/main/resources/io/epochsink/coordinator/server/page"
MODULES = ["charts", "format", "health", "tooltip"]
CHROMIUM_OPTIONS = [
    "--headless",
    "--no-sandbox",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--dump-dom",
]


@pytest.fixture
def evaluate_expression(tmp_path):
    """Return a function that evaluates a JavaScript expression, which can use the page's `MODULES`."""
    directory = shutil.copytree(PAGE_DIRECTORY, tmp_path / "page")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=directory)

    def evaluate(expression):
        imports = "".join(f'import * as {name} from "./{name}.js";' for name in MODULES)
        (directory / "test.html").write_text(
            f'<body><div id="tooltip"></div>'
            f'<script type="module">{imports} document.body.textContent = JSON.stringify({expression});</script>'
        )
        url = f"http://127.0.0.1:{server.server_port}/test.html"
        command = ["chromium", *CHROMIUM_OPTIONS, f"--user-data-dir={tmp_path}/chromium", url]
        return json.loads(re.search("<body>(.*)</body>", subprocess.check_output(command, text=True), re.DOTALL)[1])

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield evaluate
        server.shutdown()


def create_epoch(second, **keys):
    epoch = {"epoch": second, "scheduled_close_unix_ms": 1000 * second, "closed_micros": 0, "saved_micros": 0}
    return epoch | {"row_count": 500, "freshness_ms": 1000} | keys


def create_job(epochs):
    return json.dumps({"phase": "running", "epoch_interval_ms": 1000, "freshness_ms": 500, "recent_epochs": epochs})


def test_rate_of_idle_job_falls_to_zero(evaluate_expression):
    job = create_job([create_epoch(second) for second in range(1, 11)])
    assert evaluate_expression(f"[11000, 90000].map((now) => health.computeRowsPerSecond({job}, now))") == [500, 0]


def test_rate_after_resume_excludes_pause(evaluate_expression):
    job = create_job([create_epoch(1, closed_micros=20_000_000), *(create_epoch(second) for second in range(22, 31))])
    assert evaluate_expression(f"health.computeRowsPerSecond({job}, 31000)") == 500


def test_chart_shows_stall_that_has_ended(evaluate_expression):
    epochs = [create_epoch(299, freshness_ms=150_000), create_epoch(300)]
    time_range = json.dumps({"startMillis": 180_000, "endMillis": 300_000, "width": 1000})
    chart = f"charts.createFreshnessChart({json.dumps(epochs)}, {create_job(epochs)}, {time_range})"
    x_values = evaluate_expression(f'[...{chart}.querySelector("polyline").points].map((point) => point.x)')
    assert x_values[0] == 54, "the line starts at the left edge of the plot"


def test_minutes_have_one_decimal(evaluate_expression):
    assert evaluate_expression("[150000, 200000].map(format.formatMillis)") == ["2.5 min", "3.3 min"]


def create_timeline(epochs):
    time_range = json.dumps({"startMillis": 180_000, "endMillis": 300_000, "width": 1000})
    return f"charts.createTimeline({json.dumps(epochs)}, [], {create_job(epochs)}, {time_range})"


def create_saved_epoch(second, closed_micros, saved_micros):
    steps = {"reported_micros": closed_micros + 50_000, "prepared_micros": closed_micros + 60_000}
    return create_epoch(second, closed_micros=closed_micros, saved_micros=saved_micros, file_count=1, **steps)


def list_axis_labels(evaluate_expression, epochs):
    labels = f"[...{create_timeline(epochs)}.querySelectorAll('[text-anchor=end]')]"
    return evaluate_expression(f"{labels}.map((label) => label.textContent)")


def test_timeline_is_scaled_to_its_visible_bars(evaluate_expression):
    epochs = [create_saved_epoch(50, 0, 240_000_000), create_saved_epoch(299, 0, 400_000)]
    assert list_axis_labels(evaluate_expression, epochs) == ["0", "100 ms", "200 ms", "300 ms", "400 ms"]


def test_axis_has_one_unit(evaluate_expression):
    epochs = [create_saved_epoch(200, 0, 255_000_000)]
    assert list_axis_labels(evaluate_expression, epochs) == ["0", "2 min", "4 min", "6 min"]


def test_wait_for_previous_commit_is_not_staging(evaluate_expression):
    timeline = create_timeline([create_saved_epoch(280, 15_000_000, 15_400_000)])
    text = evaluate_expression(f"{timeline}.querySelector('.epoch').dataset.tooltip")
    assert "wait for the previous commit or a round: 15 s\nstage and report: 50 ms" in text


def test_tooltip_opens_on_touch_and_follows_updates(evaluate_expression):
    texts = evaluate_expression("""(() => {
        const cell = document.body.appendChild(document.createElement("div"));
        cell.style = "position: fixed; inset: 0";
        cell.dataset.tooltip = "epoch 1";
        dispatchEvent(new PointerEvent("pointerdown", {clientX: 50, clientY: 50, pointerType: "touch"}));
        const firstText = document.getElementById("tooltip").textContent;
        cell.dataset.tooltip = "epoch 2";
        tooltip.refreshTooltip();
        return [firstText, document.getElementById("tooltip").textContent];
    })()""")
    assert texts == ["epoch 1", "epoch 2"]
