"""The library goes into a plug-in, and through other linkers than the usual one."""
import pathlib

from known import needs_program, promised
from scene import BUILD

INCLUDE = pathlib.Path(__file__).parents[2] / "include"
LIBRARY = BUILD / "src/libfablock.a", "-lstdc++", "-lm", "-lboost_context", "-lssl", "-lcrypto"

WORK = """
#include <fablock/fablock.h>
void* work(void* region) {
  fablock_table* table;
  if (fablock_open(region, 0, &table) != 0) return region;
  fablock_close(table);
  return 0;
}
"""

HOST = """
#include <dlfcn.h>
#include <openssl/evp.h>
#include <pthread.h>
int main(int count, char** words) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  EVP_Digest("settings", 8, digest, 0, EVP_sha256(), 0);
  void* plug_in = dlopen(words[1], RTLD_NOW);
  void* failed = 0;
  pthread_t worker;
  if (!plug_in || pthread_create(&worker, 0, dlsym(plug_in, "work"), words[2])) return 9;
  return pthread_join(worker, &failed) || failed || dlclose(plug_in) ? 9 : 0;
}
"""


def build(scene, name, source, *flags):
    """Gives the compiler's status, and what it said."""
    command = "cc", "-x", "c", "-", "-x", "none", f"-I{INCLUDE}", "-o", scene.folder / name, *flags
    return scene.start(*command).finish(stdin=source.encode())


def test_unloaded_plug_in_crashes_exit(scene):
    """The host has used OpenSSL first, so OpenSSL is freed at the exit."""
    assert build(scene, "plug.so", WORK, "-shared", "-fPIC", "-Wl,--exclude-libs,ALL", *LIBRARY) == (0, "")
    assert build(scene, "host", HOST, "-lcrypto") == (0, "")
    status, said = scene.start(scene.folder / "host", scene.folder / "plug.so", scene.region()).finish()
    assert status != 9, said
    promised(status == 0, f"the host ended with {status}")


@needs_program("ld.gold")
def test_gold_and_mold_refuse_library(scene):
    program = WORK + "int main(int count, char** words) { return work(words[1]) != 0; }"
    status, said = build(scene, "program", program, "-fuse-ld=gold", *LIBRARY)
    promised(status == 0, said)
    assert scene.start(scene.folder / "program", scene.region()).finish() == (0, "")
