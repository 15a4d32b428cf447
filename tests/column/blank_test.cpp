// A new domain reads as zeros, at no cost to its creation or to a sparse file.
#include "table/blank.hpp"

#include <sys/stat.h>

#include "server/server.hpp"
#include "tests/column/scene.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

std::string read_text(const Domain& domain, std::uint64_t offset, std::size_t size) {
  std::string text(size, '?');
  domain.lock()->read(offset, std::as_writable_bytes(std::span(text))).value();
  return text;
}

std::uint64_t bytes_on_disk(const std::string& path) {
  struct stat status {};
  EXPECT_EQ(stat(path.c_str(), &status), 0);
  return status.st_blocks * 512;
}

// A sanitizer leaves too little address space for a terabyte.
constexpr std::uint64_t kHuge = std::uint64_t{1} << (kSanitized ? 33 : 39);

FormatOptions huge_table(Backend backend = Backend::shim) {
  FormatOptions options = small_table();
  options.size = 2 * kHuge;
  options.backend = backend;
  return options;
}

void expect_zeros_and_holes(const std::string& region, const std::string& path) {
  const Table table = Table::open(region).value();
  const std::string secret = pattern(1'100'000);
  for (const std::uint64_t offset : {std::uint64_t{0}, kHuge / 2 + 5}) {
    table.domain("old", kHuge)->lock()->write(offset, bytes(secret)).value();
  }
  table.remove("old").value();

  const std::uint64_t before = bytes_on_disk(path);
  const Domain domain = table.domain("new", kHuge).value();
  domain.lock()->write(kHuge - 3, bytes("end")).value();
  EXPECT_LT(bytes_on_disk(path) - before, 1U << 22);
  for (const std::uint64_t offset : {std::uint64_t{0}, kHuge / 2 + 5}) {
    EXPECT_TRUE(read_text(domain, offset, secret.size()) == std::string(secret.size(), '\0'));
  }
  EXPECT_EQ(read_text(domain, kHuge - 4, 4), std::string("\0end", 4));
}

TEST(Blank, AFarWriteClearsOldBytesAndLeavesAFilesHoles) {
  for (const Backend backend : {Backend::shim, Backend::direct}) {
    const TemporaryRegion region(huge_table(backend));
    expect_zeros_and_holes(region.path(), region.path());
  }
}

TEST(Blank, TheSameHoldsBehindAWordServer) {
  const TemporaryRegion region(huge_table());
  const detail::word::StripeServer server({.region = region.path(), .memory = true, .threads = 2});
  expect_zeros_and_holes(server.url(), region.path());
}

TEST(Blank, ACrashInAWriteShowsNoGarbageAndLosesNoEarlierWrite) {
  at_every_crash([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& writer = scene.join();
    const Domain domain = scene.join().table.domain("x", kPage).value();
    domain.lock()->write(0, bytes("first")).value();
    Guard guard = writer.table.find("x")->lock().value();
    const bool struck =
        scene.crash(writer, step, fate, [&] { guard.write(250, bytes("xxxxxxxxxx")).value(); });
    if (!struck) guard.unlock().value();

    domain.lock()->write(600, bytes("last")).value();
    std::string found = read_text(domain, 0, kPage);
    std::replace(&found[250], &found[260], 'x', '\0');
    EXPECT_TRUE(found == std::string(kPage, '\0').replace(0, 5, "first").replace(600, 4, "last"));
    return struck;
  });
}

TEST(Blank, ADamagedCountIsNamedAndClearsNothing) {
  Scene scene;
  const Domain domain = scene.join().table.domain("x", kPage).value();
  domain.lock()->write(0, bytes(pattern(200))).value();
  const detail::Address address = delivery_line(scene.world.layout(), scene.entry("x").index);
  const detail::Line whole = read_line(scene.world.memory(), address);
  for (unsigned bit = 0; bit < 64; ++bit) {
    detail::Line damaged = whole;
    damaged[1] ^= std::uint64_t{1} << bit;
    write_line(scene.world.memory(), address, damaged);
    EXPECT_TRUE(domain.lock()->write(1000, bytes("more")).is(Errc::corrupt));
  }
  EXPECT_EQ(read_text(domain, 0, 200), pattern(200));
}

TEST(Blank, AColumnRefusesAPlainWriteAndShowsNothingPastItsRows) {
  Scene scene;
  const Column column = scene.join().column("x");
  column.append(bytes("row")).value();
  for (const std::uint64_t offset : {std::uint64_t{0}, kPage - 4}) {
    EXPECT_TRUE(column.domain().lock()->write(offset, bytes("note")).is(Errc::invalid_argument));
  }
  EXPECT_EQ(rows_locked(column), Texts{"row"});
  EXPECT_EQ(read_text(column.domain(), 64, 100), std::string(100, '\0'));
}

TEST(Blank, ADomainWithPlainDataRefusesARowFromAnyHandle) {
  for (const std::size_t size : {std::uint64_t{5}, kPage}) {
    Scene scene;
    const Column early = scene.join().column("x");
    const Column own = scene.join().column("x");
    Guard guard = own.domain().lock().value();
    const Column during = scene.join().column("x");
    guard.write(0, bytes(pattern(size))).value();
    EXPECT_TRUE(append(guard, bytes("row")).is(Errc::invalid_argument));
    guard.unlock().value();
    for (const Column& column : {during, early, own, scene.join().column("x")}) {
      EXPECT_TRUE(column.append(bytes("row")).is(Errc::invalid_argument));
    }
    EXPECT_EQ(read_text(own.domain(), 0, size), pattern(size));
  }
}

TEST(Blank, APlainWriteOverAFirstDraftStopsItsCommit) {
  Scene scene;
  const Domain domain = scene.join().table.domain("x", kPage).value();
  Guard guard = domain.lock().value();
  Draft draft(guard, bytes("row"));
  guard.write(0, bytes(pattern(200))).value();
  EXPECT_TRUE(draft.commit_and_unlock().is(Errc::invalid_argument));
  EXPECT_EQ(read_text(domain, 0, 200), pattern(200));
}

}  // namespace
}  // namespace fablock::test
