// A preloaded library that kills the process before its step number KILL_AT_STEP, counted from 1. A step renames,
// links or deletes a file below KILL_DIRECTORY, or syncs a temporary file for its rename. The files of a directory that
// no command reads are no steps.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static atomic_long step_count;

// A relative `path` starts at `descriptor`, or at the working directory if that is negative.
static void count_step(int descriptor, const char *path) {
    char link[64] = "/proc/self/cwd", base[PATH_MAX] = "";
    if (descriptor >= 0) snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (path[0] != '/' && readlink(link, base, sizeof base - 1) < 0) return;
    const char *directory = getenv("KILL_DIRECTORY");
    if (strncmp(path[0] == '/' ? path : base, directory, strlen(directory)) != 0) return;
    if (strstr(base, "/rotation.partial") || strstr(base, "/before-epoch-0")) return;
    if (++step_count == atol(getenv("KILL_AT_STEP"))) raise(SIGKILL);
}

#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

int fdatasync(int descriptor) { return count_step(descriptor, ""), CALL_NEXT(fdatasync, descriptor); }
int rename(const char *source, const char *target) { return count_step(-1, target), CALL_NEXT(rename, source, target); }
int unlink(const char *path) { return count_step(-1, path), CALL_NEXT(unlink, path); }
int unlinkat(int base, const char *path, int flags) {
    return count_step(base, path), CALL_NEXT(unlinkat, base, path, flags);
}
int linkat(int source_base, const char *source, int base, const char *target, int flags) {
    return count_step(base, target), CALL_NEXT(linkat, source_base, source, base, target, flags);
}
