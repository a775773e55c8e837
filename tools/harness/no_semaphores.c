// Preloaded before libfaketime, which then shares no semaphore between a process and its children.
//
// libfaketime holds that semaphore during its initialization and in each `stat`. A reference command that is killed
// meanwhile never releases it, and the node then blocks in its next `fstat`.
#include <errno.h>
#include <semaphore.h>

sem_t *sem_open(const char *name, int flags, ...) {
    errno = ENOSYS;
    return SEM_FAILED;
}
