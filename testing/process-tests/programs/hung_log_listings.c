/* LD_PRELOAD: while the file `slow-disk` exists, opening the log directory of a writer of job a blocks. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
    va_end(arguments);
    while (strstr(path, "/logs/a/") && access("slow-disk", F_OK) == 0) {
        close(creat("is-blocked", 0600));
        usleep(100000);
    }
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
