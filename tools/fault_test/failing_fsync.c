// A preloaded library: fsync and fdatasync fail while the working directory has a file named `fsync-fails`.
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_or_fail(long system_call, int descriptor) {
    if (access("fsync-fails", F_OK) != 0) return syscall(system_call, descriptor);
    errno = EIO;
    return -1;
}

int fsync(int descriptor) { return sync_or_fail(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_or_fail(SYS_fdatasync, descriptor); }
