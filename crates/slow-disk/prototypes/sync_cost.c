// Measures the CPU time per commit (a 4 KiB pwrite and an fdatasync) of each way to slow a sync.
// Usage: sync_cost FILE [seccomp]. Put FILE on a FUSE mount, or set LD_PRELOAD, for the other ways.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { COMMIT_COUNT = 500 };
static _Atomic int listener = -1;

static void *answer_notifications(void *unused) {
  while (listener < 0) usleep(100);
  for (;;) {
    struct seccomp_notif request = {0};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request)) return unused;
    usleep(10000);
    struct seccomp_notif_resp response = {.id = request.id};
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
  }
}

int main(int argc, char **argv) {
  if (argc > 2) {
    pthread_t supervisor;
    pthread_create(&supervisor, NULL, answer_notifications, NULL);
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    struct sock_fprog program = {4, filter};
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
    if (listener < 0) return perror("seccomp"), 1;
  }
  static char page[4096];
  int file = open(argv[1], O_RDWR | O_CREAT, 0600);
  for (int index = 0; index < COMMIT_COUNT; index++)
    if (pwrite64(file, page, sizeof page, index % 16 * sizeof page) < 0 || fdatasync(file)) return perror("commit"), 1;
  printf("%.0f us of CPU per commit\n", 1e6 * clock() / CLOCKS_PER_SEC / COMMIT_COUNT);
}
