#include "tests/mirror/cluster.hpp"

#include <fcntl.h>

#include <fstream>

#include "wire/url.hpp"

namespace fablock::test {
namespace {

using detail::text;
using Row = std::array<std::uint32_t, 16>;  // The peer, and the row's number.

std::string contents(const std::string& path) { return text(std::ifstream(path).rdbuf()); }

}  // namespace

Cluster::Cluster(const std::vector<std::string>& init_flags)
    : url_(ports_.url().substr(0, ports_.url().find(','))) {
  // A crowded machine must not end a life. Tests that need a short lease ask for one.
  std::vector<std::string> init{"init", file(0), "--peers", "8", "--domains", "64", "--size", "64M"};
  if (std::ranges::count(init_flags, "--dead-after-ms") == 0)
    init.insert(init.end(), {"--dead-after-ms", "120000"});
  if (std::ranges::count(init_flags, "--stripes") == 0) init.insert(init.end(), {"--stripes", "1"});
  init.insert(init.end(), init_flags.begin(), init_flags.end());
  const Finished formatted = run(init);
  EXPECT_EQ(formatted.status, 0) << formatted.output;
}

Cluster::~Cluster() {
  for (Number mirror = 0; mirror < 3 && testing::Test::HasFailure(); ++mirror) std::cout << log(mirror);
}

std::string Cluster::address(Number mirror) const { return detail::word::parse_url(url_)[0][mirror]; }

std::string Cluster::log(Number mirror) const { return contents(file(mirror) + ".log"); }

std::unique_ptr<Child> Cluster::spawn(std::vector<std::string> arguments, const std::string& output) const {
  arguments.insert(arguments.begin(), FABLOCK_COMMAND);
  std::vector<char*> words;
  words.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) words.push_back(argument.data());
  words.push_back(nullptr);
  return std::make_unique<Child>([&] {
    const int file = open(output.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
    dup2(file, STDOUT_FILENO);
    dup2(file, STDERR_FILENO);
    return execv(words[0], words.data());
  });
}

Finished Cluster::run(const std::vector<std::string>& arguments) const {
  const std::string output = folder_.file("output");
  std::filesystem::remove(output);
  const int status = spawn(arguments, output)->wait();
  return {status, contents(output)};
}

void Cluster::start(Number mirror, const std::vector<std::string>& flags) {
  std::vector<std::string> serve{"serve", file(mirror), "--mirror", text(mirror), "--cluster", url_};
  serve.insert(serve.end(), flags.begin(), flags.end());
  processes_[mirror].reset();
  processes_[mirror] = spawn(serve, file(mirror) + ".log");
}

void Cluster::start_all(const std::vector<std::string>& flags) {
  for (Number mirror = 0; mirror < 3; ++mirror) start(mirror, flags);
}

void Cluster::stop(Number mirror) {
  process(mirror).send(SIGTERM);
  EXPECT_EQ(process(mirror).wait(), 0);
}

std::unique_ptr<Child> Cluster::move(Number mirror) {
  const std::string old = address(mirror);
  url_.replace(url_.find(old), old.size(), detail::word::parse_url(ports_.url())[1][mirror]);
  names_[mirror] = "moved";
  return std::move(processes_[mirror]);
}

nlohmann::json Cluster::status() const {
  const Finished finished = run({"status", "--json", "--sample", "0.001", url_});
  return nlohmann::json::parse(finished.status == 0 ? finished.output : R"({"mirrors": []})");
}

void Cluster::settle() const {
  ASSERT_TRUE(eventually([this] {
    const nlohmann::json seen = status();
    return !seen.contains("unavailable") && std::ranges::count_if(seen["mirrors"], [](const auto& mirror) {
                                              return mirror["note"] == "" && mirror["lag"] < 100;
                                            }) == 3;
  })) << status();
}

Number Cluster::leader() const {
  Number leader = 0;
  EXPECT_TRUE(eventually([&] {
    const nlohmann::json mirrors = status()["mirrors"];
    for (leader = 0; leader < mirrors.size(); ++leader) {
      if (mirrors[leader]["role"] == "leader") return true;
    }
    return false;
  }));
  return leader % 3;
}

Load::Load(const std::string& url) {
  for (std::uint32_t number = 0; number < peers_.size(); ++number) {
    const Table table = Table::open(url).value();
    peers_[number].reset(new Peer{table, table.identity()});  // NOLINT(modernize-make-unique)
    peers_[number]->thread = std::thread([this, number] { append(*peers_[number], number); });
  }
  held_ = peers_[0]->table.domain("held").value().lock().value();
}

void Load::append(Peer& peer, std::uint32_t number) {
  const Result<> done = detail::attempt([&] {
    const Column column(peer.table.domain("rows", 32 << 20).value());
    for (; !stopping_; ++peer.rows) {
      const Row row{number, peer.rows};
      const Receipt receipt = column.append(std::as_bytes(std::span(row)));
      receipt.value();
      EXPECT_FALSE(receipt.dirty);
    }
  });
  if (!done) peer.failure = done.error().what();
  if (!done) stopping_ = true;
}

void Load::await_progress() const {
  for (const std::unique_ptr<Peer>& peer : peers_) {
    const std::uint32_t goal = peer->rows + 10;
    EXPECT_TRUE(eventually([&] { return peer->rows >= goal || stopping_; }));
  }
}

void Load::stop() {
  stopping_ = true;
  for (const std::unique_ptr<Peer>& peer : peers_) {
    if (peer && peer->thread.joinable()) peer->thread.join();
  }
}

void Load::expect_unharmed() {
  await_progress();
  stop();
  for (const std::unique_ptr<Peer>& peer : peers_) {
    ASSERT_EQ(peer->failure, "");
    EXPECT_EQ(peer->table.identity().life, peer->identity.life);
  }
  EXPECT_TRUE(held_->unlock());
  EXPECT_FALSE(peers_[1]->table.domain("held").value().lock().value().dirty());

  const Column column(peers_[1]->table.domain("rows").value());
  std::array<std::uint32_t, 2> next{};
  for (Rows rows = column.read().value(); !rows.rows.empty();
       rows = column.read({.from = rows.next}).value()) {
    for (std::size_t place = 0; place < rows.rows.size(); ++place) {
      Row row;
      std::memcpy(row.data(), rows[place].data(), sizeof row);
      ASSERT_EQ(row[1], next.at(row[0])++);
    }
  }
  EXPECT_THAT(next, testing::ElementsAre(peers_[0]->rows.load(), peers_[1]->rows.load()));
}

}  // namespace fablock::test
