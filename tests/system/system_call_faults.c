/* LD_PRELOAD library. Each fault lasts while a file of its name is in $FAULT_DIRECTORY. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_fault(const char* name) {
  char path[PATH_MAX];
  snprintf(path, sizeof(path), "%s/%s", getenv("FAULT_DIRECTORY"), name);
  return access(path, F_OK) == 0;
}

static int run_sync(long call_number, int descriptor) {
  while (has_fault("stalled_sync")) {
    usleep(20000);
  }
  return (int)syscall(call_number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }

/* Fails after $MAX_THREAD_COUNT calls, if that is set. */
int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                   void* argument) {
  static _Atomic int call_count;
  const char* max_count = getenv("MAX_THREAD_COUNT");
  if (max_count != NULL && ++call_count > atoi(max_count)) {
    return EAGAIN;
  }
  __typeof__(pthread_create)* create_thread = dlsym(RTLD_NEXT, "pthread_create");
  return create_thread(thread, attributes, function, argument);
}
