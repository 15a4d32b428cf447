// The name "both.test" stands for ::1 and then 127.0.0.1, as a resolver orders them.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints,
                struct addrinfo** found) {
  int (*look_up)(const char*, const char*, const struct addrinfo*, struct addrinfo**) = NULL;
  *(void**)&look_up = dlsym(RTLD_NEXT, "getaddrinfo");
  if (name == NULL || strcmp(name, "both.test") != 0) return look_up(name, service, hints, found);
  const int failure = look_up("::1", service, hints, found);
  if (failure != 0) return failure;
  while (*found != NULL) found = &(*found)->ai_next;
  return look_up("127.0.0.1", service, hints, found);
}
