// Every name stands for loopback. Looking up "gone.test" fails instead, after a resolver's usual 5 s.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints,
                struct addrinfo** found) {
  if (name != NULL && strcmp(name, "gone.test") == 0) {
    sleep(5);
    return EAI_AGAIN;
  }
  int (*look_up)(const char*, const char*, const struct addrinfo*, struct addrinfo**) = NULL;
  *(void**)&look_up = dlsym(RTLD_NEXT, "getaddrinfo");
  return look_up("127.0.0.1", service, hints, found);
}
