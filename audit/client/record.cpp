#include "record.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <system_error>
#include <thread>

namespace audit {
namespace {

using namespace std::chrono_literals;

int descriptor = -1;
std::string client_name;
std::atomic<std::uint64_t> next_number = 1;

std::int64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch() / 1ns; }

void put(const Json& event) {
  const std::string line = event.dump() + '\n';
  if (::write(descriptor, line.data(), line.size()) != std::ssize(line)) {
    throw std::system_error(errno, std::generic_category(), "writing the record");
  }
}

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

[[noreturn]] void note_stalls() {
  for (std::int64_t before = now_ns();;) {
    std::this_thread::sleep_for(5ms);
    const std::int64_t after = now_ns();
    if (after - before > 20ms / 1ns) put({{"stall", {before, after}}});
    before = after;
  }
}

}  // namespace

void start_record(const std::string& path, const std::string& interface, const std::string& host) {
  descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0644);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), path);
  client_name = std::filesystem::path(path).stem();
  const std::int64_t booted = std::chrono::system_clock::now().time_since_epoch() / 1ns - now_ns();
  put({{"interface", interface},
       {"host", host},
       {"pid", ::getpid()},
       {"machine", boot_id()},
       {"booted", booted}});
  std::thread(note_stalls).detach();
}

Call::Call(const char* operation, Json arguments) : number_(next_number++) {
  arguments["n"] = number_;
  arguments["op"] = operation;
  arguments["start"] = now_ns();
  put(arguments);
}

void Call::mark(const char* step) const { put({{"n", number_}, {step, now_ns()}}); }

bool Call::end(const std::string& result, Json outputs) const {
  outputs["end"] = now_ns();
  outputs["n"] = number_;
  outputs["result"] = result;
  put(outputs);
  return result == "ok";
}

std::string unique_word() { return client_name + '.' + std::to_string(next_number++); }

}  // namespace audit
