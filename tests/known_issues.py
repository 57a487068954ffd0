"""Marks the tests of the bugs in docs/known-issues.md."""

import pytest


class KnownIssueError(Exception):
    """The symptom of an open bug. Any other exception still fails its test."""


def known_issue(description):
    """Expects a `KnownIssueError`, and fails the test if it raises none."""
    return pytest.mark.xfail(raises=KnownIssueError, strict=True, reason=description)


def check_known_issue(condition, message):
    """Asserts the promised behaviour, which the open bug breaks."""
    if not condition:
        raise KnownIssueError(message)
