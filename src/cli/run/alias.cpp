#include "cli/run/alias.hpp"

#include <dlfcn.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

namespace fablock::cli {
namespace {

// `first` and `last` are arguments of this process, and lie in the memory from which `ps` reads them.
void rename_process(const char* name, char* first, char* last) {
  const std::span line(first, last + std::strlen(last));
  std::ranges::fill(line, '\0');
  std::string_view(name).copy(line.data(), line.size());
  prctl(PR_SET_NAME, name);
}

}  // namespace

// The dynamic loader runs the program, and so is the process's executable. The name is also the program's
// first argument, so that the path lies between two arguments that the program can find.
void restart_as(const char* name, std::span<char* const> words, std::vector<std::string> arguments) {
  rename_process(name, program_invocation_name, words.back());
  Dl_info loader{};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (dladdr(reinterpret_cast<void*>(getauxval(AT_BASE)), &loader) == 0) return;
  std::error_code error;
  const std::string path = std::filesystem::canonical("/proc/self/exe", error);  // It gives $ORIGIN.
  if (error || access(path.c_str(), R_OK) != 0) return;
  arguments.insert(arguments.begin(), {name, "--argv0", name, path, name});
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& word) { return word.data(); });
  execv(loader.dli_fname, pointers.data());
}

std::optional<std::vector<std::string>> restarted_as(const char* name, std::span<char* const> arguments) {
  if (arguments.size() < 2 || std::strcmp(arguments.front(), name) != 0) return std::nullopt;
  std::vector<std::string> given(arguments.begin() + 2, arguments.end());
  rename_process(name, arguments.front(), arguments.back());
  return given;
}

}  // namespace fablock::cli
