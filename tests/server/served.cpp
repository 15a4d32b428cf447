#include "tests/server/served.hpp"

#include <fcntl.h>

#include "fabric/word/client.hpp"
#include "platform/system.hpp"
#include "restore/region_notes.hpp"

namespace fablock::test {
namespace {

std::vector<char*> words_of(std::vector<std::string>& arguments) {
  std::vector<char*> words;
  words.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) words.push_back(argument.data());
  words.push_back(nullptr);
  return words;
}

// A port that the kernel never hands out by itself, so that no other test's connection takes it while its
// server is down. Tests keep apart by listening on different loopback addresses.
std::string private_address() {
  static std::atomic<unsigned> made{0};
  const auto process = static_cast<unsigned>(getpid());
  return detail::text("127.", 1 + (process >> 16), '.', (process >> 8) & 255, '.', process & 255, ':',
                      20000 + made++ % 10000);
}

}  // namespace

std::shared_ptr<Pool> Served::pool() const {
  using namespace detail;
  return word::open_pool(system_platform(), system_network(), url(), word::read_secret({}));
}

Served::Served(const FormatOptions& format, ServerOptions options)
    : region_(format), options_(std::move(options)), servers_(format.stripes) {
  options_.threads = 2;
  options_.log_bytes = 4 << 20;
  for (std::uint32_t stripe = 0; stripe < format.stripes; ++stripe) {
    addresses_.push_back(private_address());
    start(stripe);
  }
}

std::string Served::url() const {
  std::string url;
  for (const std::string& address : addresses_) url += (url.empty() ? "tcp://" : ",") + address;
  return url;
}

void Served::start(std::uint32_t stripe, const std::string& file) {
  stop(stripe);
  ServerOptions options = options_;
  options.region = file.empty() ? path() : file;
  options.stripe = stripe;
  options.moved = true;  // As with a snapshot of the whole disk, the file alone shows nothing.
  options.listen = addresses_[stripe];
  options.note_keeper = detail::lone_note_keeper(options.region);
  servers_[stripe] = std::make_unique<StripeServer>(options);
}

std::string Served::back_up() {
  std::string copy = detail::text(path(), ".backup", ++backups_);
  for (std::uint32_t stripe = 0; stripe < servers_.size(); ++stripe) stop(stripe);
  copy_sparse(path(), copy);
  for (std::uint32_t stripe = 0; stripe < servers_.size(); ++stripe) start(stripe);
  return copy;
}

Command::Command(std::vector<std::string> arguments) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) detail::fail_errno("pipe");
  arguments.insert(arguments.begin(), FABLOCK_COMMAND);
  const std::vector<char*> words = words_of(arguments);
  child_.emplace([&] {
    dup2(ends[1], STDOUT_FILENO);
    dup2(ends[1], STDERR_FILENO);
    return execv(words[0], words.data());
  });
  close(ends[1]);
  output_.reset(fdopen(ends[0], "r"));
}

std::string Command::read_line() {
  std::array<char, 4096> line{};
  return fgets(line.data(), line.size(), output_.get()) != nullptr ? line.data() : "";
}

std::string Command::read_all() {
  std::string all;
  for (std::string line = read_line(); !line.empty(); line = read_line()) all += line;
  return all;
}

void ServerProcess::start() {
  if (address_.empty()) address_ = private_address();
  std::vector<std::string> arguments{"serve", "--listen", address_};
  arguments.insert(arguments.end(), arguments_.begin(), arguments_.end());
  command_.emplace(arguments);
  for (std::string said, line; !line.starts_with("serving "); said += line) {
    line = command_->read_line();
    if (line.empty()) detail::fail(Errc::unavailable, "the server did not start: ", said);
  }
}

void copy_sparse(const std::string& from, const std::string& to) {
  std::vector<std::string> arguments{"cp", "--sparse=always", from, to};
  const std::vector<char*> words = words_of(arguments);
  ASSERT_EQ(Child([&] { return execvp(words[0], words.data()); }).wait(), 0);
}

}  // namespace fablock::test
