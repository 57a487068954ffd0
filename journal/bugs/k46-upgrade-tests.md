# K46: the upgrade tests did not use an earlier release

## Status

Fixed. The demo has not run on an ARM build.

## Found by

A review of the tests.

## Symptom

`tests/mqtt/test_upgrade.py` always skipped, and `rolling_upgrade` used one binary for both versions.

## Cause

Nothing built an earlier release.

## Fix

`scripts/build-previous-release` builds e16c1e6 from the history, and `scripts/test` passes it to the Python tests.
`rolling_upgrade` still uses one binary, because 0.4.0 has another wire format and so needs a restart of all nodes.

Unoptimized arm64 and armhf builds of f35944c passed `scripts/test-architectures` under qemu.

## Cost

One more build of the workspace in CI, which needs the repository's history.

## Test

`tests/regressions/test_release_upgrade.py` and `tests/mqtt/test_upgrade.py`.
