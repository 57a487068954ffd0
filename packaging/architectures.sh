# shellcheck shell=bash disable=SC2034
# The supported architectures, by Debian name. The build scripts source this file.

# Usage: select_architecture ARCHITECTURE
# Sets rust_target, gnu_triplet and emulator.
select_architecture() {
  case $1 in
    amd64)
      rust_target=x86_64-unknown-linux-gnu gnu_triplet=x86_64-linux-gnu
      emulator=qemu-x86_64
      ;;
    arm64)
      rust_target=aarch64-unknown-linux-gnu gnu_triplet=aarch64-linux-gnu
      emulator=qemu-aarch64
      ;;
    armhf)
      rust_target=armv7-unknown-linux-gnueabihf gnu_triplet=arm-linux-gnueabihf
      emulator=qemu-arm
      ;;
    *)
      echo "error: the architecture is \"$1\", but must be amd64, arm64 (aarch64) or armhf (armv7)" >&2
      exit 2
      ;;
  esac
}
