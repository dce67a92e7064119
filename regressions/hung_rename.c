/* After a rename() to HUNG_RENAME_TARGET, the calling thread blocks for as long as the file HUNG_FLAG_PATH exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char *old_path, const char *new_path) {
  const char *target = getenv("HUNG_RENAME_TARGET"), *flag_path = getenv("HUNG_FLAG_PATH");
  int result = ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(old_path, new_path);
  if (result == 0 && target && flag_path && strcmp(new_path, target) == 0) {
    while (access(flag_path, F_OK) == 0) {
      usleep(100000);
    }
  }
  return result;
}
