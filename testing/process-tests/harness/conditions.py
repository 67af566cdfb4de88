"""The marker of a known issue, and preconditions. Only a test's own `assert` counts as its expected failure."""

import time

import pytest

PRECONDITION_TIMEOUT_SECONDS = 240


class SetupError(Exception):
    """The test did not reach the state that it checks."""


def known_issue():
    """Mark a test as an expected failure. A pass fails the run."""
    return pytest.mark.xfail(raises=AssertionError, strict=True)


def check_precondition(condition, description):
    if not condition:
        raise SetupError(f"expected {description}")


def wait_until(predicate, timeout_seconds, interval_seconds=0.3):
    """Return the first true result of `predicate`, or its last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def wait_for_precondition(predicate, description, interval_seconds=0.3):
    result = wait_until(predicate, PRECONDITION_TIMEOUT_SECONDS, interval_seconds)
    check_precondition(result, f"{description} within {PRECONDITION_TIMEOUT_SECONDS} s")
    return result
