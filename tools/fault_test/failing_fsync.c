// A preloaded library that five files in the working directory control:
// - While `fsync-fails` exists, fsync and fdatasync fail.
// - While `fsync-stalls` exists, they do not return.
// - While the link `failing-archive` exists, they fail for the files beneath its target.
// - They wait one millisecond for each byte of `fsync-delay`.
// - Each sync of the Raft log removes one byte of `crash-countdown`. The one that removes the last kills the process.
#include <errno.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void count_log_sync(int descriptor) {
    struct stat countdown, log, file;
    if (stat("crash-countdown", &countdown) != 0 || countdown.st_size == 0) return;
    if (stat("disk/data/consensus/log.redb", &log) != 0 || fstat(descriptor, &file) != 0) return;
    if (file.st_ino != log.st_ino || truncate("crash-countdown", countdown.st_size - 1) != 0) return;
    if (countdown.st_size == 1) raise(SIGKILL);
}

static int is_in_failing_archive(int descriptor) {
    char directory[PATH_MAX], link[32], path[PATH_MAX];
    ssize_t length = readlink("failing-archive", directory, sizeof directory);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return length > 0 && readlink(link, path, sizeof path) >= length && memcmp(directory, path, length) == 0;
}

static int sync_or_fail(long system_call, int descriptor) {
    while (access("fsync-stalls", F_OK) == 0) usleep(50000);
    struct stat delay;
    if (stat("fsync-delay", &delay) == 0) usleep(1000 * delay.st_size);
    if (access("fsync-fails", F_OK) == 0 || is_in_failing_archive(descriptor)) {
        errno = EIO;
        return -1;
    }
    if (syscall(system_call, descriptor) != 0) return -1;
    count_log_sync(descriptor);
    return 0;
}

int fsync(int descriptor) { return sync_or_fail(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_or_fail(SYS_fdatasync, descriptor); }
