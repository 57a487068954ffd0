// A preloaded library with which a node runs under Valgrind. See unused_features.py.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <elf.h>
#include <spawn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#define PR_GET_AUXV 0x41555856

// Valgrind unmaps the vDSO, whose header rustix reads.
__attribute__((constructor)) static void map_empty_vdso(void) {
  unsigned long entries[128] = {0};
  prctl(PR_GET_AUXV, entries, sizeof entries, 0, 0);
  for (int index = 0; index < 128 && entries[index]; index += 2)
    if (entries[index] == AT_SYSINFO_EHDR)
      mmap((void *)entries[index + 1], 4096, PROT_READ,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
}

// /proc/self/exe would start Valgrind's tool instead of the script process.
int posix_spawnp(pid_t *pid, const char *file, const posix_spawn_file_actions_t *actions,
                 const posix_spawnattr_t *attributes, char *const arguments[],
                 char *const environment[]) {
  __typeof__(&posix_spawnp) spawn = dlsym(RTLD_NEXT, "posix_spawnp");
  if (strcmp(file, "/proc/self/exe") == 0) file = getenv("CELLSWARM_BINARY");
  return spawn(pid, file, actions, attributes, arguments, environment);
}
