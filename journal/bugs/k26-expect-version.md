# `reboot --expect-version` cannot tell two builds of one release apart

## Status

Open.

## Found by

The trial in `journal/operator-trial.md`.

## Symptom

With another build of the running release, `reboot --expect-version` skips every node and exits with 0.

## Cause

A node reports only its release number.

## Fix

None yet. A node could report the SHA-256 of its executable, and the flag could accept `VERSION+HASH`.

## Cost

None.

## Test

`test_known_issue_nodes_of_two_builds_report_different_versions` in `tests/regressions/test_operations.py`.
