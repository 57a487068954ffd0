# shellcheck shell=bash disable=SC2034
# The supported architectures, by Debian name. The build scripts source this file.

# Usage: select_architecture ARCHITECTURE
# Sets rust_target, gnu_triplet, emulator and elf_machine.
select_architecture() {
  case $1 in
    amd64)
      rust_target=x86_64-unknown-linux-gnu gnu_triplet=x86_64-linux-gnu
      emulator=qemu-x86_64 elf_machine='\x3e\x00'
      ;;
    arm64)
      rust_target=aarch64-unknown-linux-gnu gnu_triplet=aarch64-linux-gnu
      emulator=qemu-aarch64 elf_machine='\xb7\x00'
      ;;
    armhf)
      rust_target=armv7-unknown-linux-gnueabihf gnu_triplet=arm-linux-gnueabihf
      emulator=qemu-arm elf_machine='\x28\x00'
      ;;
    *)
      echo "error: the architecture is \"$1\", but must be amd64, arm64 (aarch64) or armhf (armv7)" >&2
      exit 2
      ;;
  esac
}
