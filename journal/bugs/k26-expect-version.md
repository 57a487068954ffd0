# `reboot --expect-version` could not tell two builds of one release apart

## Status

Fixed.

## Found by

The trial in `journal/operator-trial.md`.

## Symptom

With another build of the running release, `reboot --expect-version` skipped every node without a reason, and exited with 0.

## Cause

A node reported only its release number.

## Fix

A node also reports the SHA-256 of its executable, which `--expect-sha256` compares. The command names each skipped node
and the reason. The version and `--expect-version` keep their meaning, because scripts compare them, and because the
command cannot know which build the operator's program will install.

## Cost

A node reads its executable once, at the first request for its activity.

## Test

`test_reboot_distinguishes_two_builds_of_one_release` in `tests/regressions/test_operations.py`.
