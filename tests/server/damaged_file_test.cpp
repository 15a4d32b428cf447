// One bit of a region's file flips, and users and operators go on as they would: by path, and through a
// server.
#include <fcntl.h>

#include "catalogue/lines.hpp"
#include "fablock/column.hpp"
#include "fabric/file/label.hpp"
#include "region/header.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using detail::kLineBytes;
using detail::Layout;
using testing::AnyOf;
using testing::HasSubstr;

Bytes bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

struct Said {
  int status;
  std::string text;
};

Said fablock(std::vector<std::string> arguments) {
  Command command(std::move(arguments));
  std::string text = command.read_all();
  return {command.child().wait(), std::move(text)};
}

// Its column "orders" has 100 rows, and "other" has one.
class RegionFile {
 public:
  static constexpr std::size_t kRows = 100;

  explicit RegionFile(std::chrono::milliseconds dead_after = 10min)
      : region_({.peers = 2, .domains = 8, .size = 1 << 20, .dead_after = dead_after}) {
    const Table table = Table::open(path(), {.lease = 10min}).value();
    for (std::size_t row = 0; row < kRows; ++row)
      Column(table.domain("orders").value()).append(bytes("row\n")).value();
    Column(table.domain("other").value()).append(bytes("other\n")).value();
  }

  const std::string& path() const { return region_.path(); }
  Layout layout() const {
    const auto pool = detail::open_pool(path(), {});
    return read_layout(*pool->observe(), pool->spec());
  }

  std::string read(Address address, std::size_t size) const {
    std::string found(size, 0);
    EXPECT_EQ(pread(file_.get(), found.data(), size, offset(address)), std::ssize(found));
    return found;
  }
  void write(Address address, std::string_view contents) const {
    EXPECT_EQ(pwrite(file_.get(), contents.data(), contents.size(), offset(address)), std::ssize(contents));
  }
  void flip(Address line, unsigned bit) const {
    std::string byte = read(line + bit / 8, 1);
    byte[0] = static_cast<char>(byte[0] ^ 1 << bit % 8);
    write(line + bit / 8, byte);
  }

 private:
  static off_t offset(Address address) { return static_cast<off_t>(detail::kRegionOffset + address); }

  TemporaryRegion region_;
  detail::Descriptor file_{open(path().c_str(), O_RDWR | O_CLOEXEC)};
};

constexpr detail::DomainIndex kOrders = 1;

// The lowest bit of each word, and of its upper half.
std::vector<unsigned> some_bits() {
  std::vector<unsigned> bits;
  for (unsigned bit = 0; bit < 8 * kLineBytes; bit += 32) bits.push_back(bit);
  return bits;
}

TEST(AFlippedBit, InADeadHoldersBeatDoesNotKeepItsDomain) {
  for (const unsigned bit : some_bits()) {
    SCOPED_TRACE(bit);
    const RegionFile file(20ms);
    // On another host, so that only its silence tells.
    const int seat = Child([&] {
                       const Table table = Table::open(file.path(), {.host = "elsewhere"}).value();
                       const Guard held = table.find("orders")->lock().value();
                       _exit(static_cast<int>(table.identity().seat));
                       return 0;
                     }).wait();
    file.flip(Layout::seat(seat).beat(), bit);
    EXPECT_TRUE(Table::open(file.path(), {.lease = 10min})->find("orders")->lock(60s).value().dirty());
  }
}

TEST(AFlippedBit, InALiveHoldersDoorLetsNobodyShareItsSeat) {
  for (const bool served : {false, true}) {
    for (const unsigned bit : {0, 64, 96}) {
      const RegionFile file;
      std::optional<ServerProcess> server;
      if (served) server.emplace(std::vector<std::string>{file.path(), "--memory"});
      const std::string name = served ? server->url() : file.path();
      const Table holder = Table::open(name).value();
      Guard held = holder.find("orders")->lock().value();
      file.flip(Layout::seat(holder.identity().seat).door(), bit);
      for (int newcomer = 0; newcomer < 8; ++newcomer)
        EXPECT_FALSE(detail::attempt([&] { Table::open(name)->find("orders")->try_lock().value(); }));
      EXPECT_TRUE(append(held, bytes("still the owner")));
    }
  }
}

TEST(AFlippedBit, InAHeldColumnsStateOrBucketMakesNoSecondDomain) {
  const RegionFile file;
  const Layout layout = file.layout();
  const Guard held = Table::open(file.path())->find("orders")->lock().value();
  for (const Address line : {state_line(layout, kOrders), bucket_line(layout, bucket_of(layout, "orders"))}) {
    for (const unsigned bit : some_bits()) {
      file.flip(line, bit);
      EXPECT_THAT(failure_of([&] { Table::open(file.path())->domain("orders")->try_lock().value(); }),
                  AnyOf(fails_with(Errc::busy), fails_with(Errc::corrupt, "damaged")))
          << bit;
      file.flip(line, bit);
    }
  }
}

TEST(AFlippedBit, InAColumnsHeadLosesNoRowAndBringsNoneBack) {
  for (const Position dropped : {0, 32}) {
    const RegionFile file;
    const std::array orders{Column(Table::open(file.path())->find("orders").value())};
    truncate_all(orders, std::array{dropped}).value();
    const Address head = file.layout().domain(kOrders).column(0);
    for (unsigned bit = 0; bit < 8 * kLineBytes; ++bit) {
      file.flip(head, bit);
      const Result<Rows> rows =
          detail::attempt([&] { return ColumnReader::open(file.path(), "orders")->read().value(); });
      EXPECT_TRUE(rows ? rows->rows.size() == RegionFile::kRows - dropped : rows.is(Errc::corrupt)) << bit;
      file.flip(head, bit);
    }
  }
}

TEST(AFlippedBit, InEitherHalfOfARecordOrBothCostsARestoreNoRow) {
  for (const std::vector<unsigned>& bits : {std::vector{3U}, {259U}, {0U, 256U}}) {
    const RegionFile file;
    for (const unsigned bit : bits) file.flip(file.layout().domain(kOrders).record(), bit);
    EXPECT_NE(fablock({"check", file.path()}).status, 0);
    const Said restored = fablock({"restore", "--accept-loss", file.path()});
    EXPECT_EQ(ColumnReader::open(file.path(), "orders")->read()->rows.size(), RegionFile::kRows)
        << restored.text;
  }
}

TEST(AFlippedBit, InOneNameOfAServedRegionLeavesTheOthersReadableAfterEveryRestore) {
  const RegionFile file;
  const Address name = name_line(file.layout(), kOrders);
  ServerProcess server({file.path()});
  EXPECT_EQ(fablock({"cat", server.url(), "other"}).text, "other\n");
  server.child().send(SIGTERM);
  ASSERT_EQ(server.child().wait(), 0);
  file.flip(name, 3);
  server.start();
  EXPECT_THAT(fablock({"check", server.url()}).text, HasSubstr("damaged"));
  for (int restore = 0; restore < 2; ++restore) {
    const Said restored = fablock({"restore", "--accept-loss", server.url()});
    EXPECT_EQ(fablock({"cat", server.url(), "other"}).text, "other\n") << restored.text;
  }
}

TEST(OldLockLines, OfADeletedDomainKeepNoCallPastItsDeadline) {
  const RegionFile file;
  const detail::DomainLines lines = file.layout().domain(kOrders);
  Table::open(file.path())->remove("orders").value();
  const std::string old = file.read(lines.record(), lines.spare(0) - lines.record());
  Column(Table::open(file.path())->domain("orders").value()).append(bytes("new")).value();
  file.write(lines.record(), old);
  const Table table = Table::open(file.path()).value();
  EXPECT_THAT(failure_of([&] { table.find("orders")->lock(1s).value(); }), fails_with(Errc::corrupt));
  EXPECT_THAT(failure_of([&] { table.remove("orders", 1s).value(); }), fails_with(Errc::corrupt));
}

}  // namespace
}  // namespace fablock::test
