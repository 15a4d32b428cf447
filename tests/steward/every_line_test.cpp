// Damage to any line of an office or an annex, while peers run, loses no confirmed row and doubles none.
#include "fablock/source.hpp"
#include "submit/submitter.hpp"
#include "tests/office/scene.hpp"
#include "tests/retention/scene.hpp"

namespace fablock::test {
namespace {

// Two offices have a column each. Rows come from a sender, from a source and under a guard.
class BusyOffices {
 public:
  BusyOffices() {
    for (Peer* peer : {&sender_, &feeder_})
      Submitter::of(Access::peer(peer->table)).offices.use_for_every_row();
    for (const char* name : kNames)
      locker_.column(name, 16 * kPage).keep({.bytes = 8 * kPage, .age = 1h}).value();
    source_ = feeder_.column(kNames[0]).source("feed").value();
    write_rows();
    EXPECT_EQ(confirmed_.size(), sent_);
  }

  // Those that are in use. Only the start of a ring is among them.
  std::vector<Address> lines() {
    sim::World& world = scene_.world;
    const OfficeMap first = first_office(world), second = first.sibling(1);
    std::vector<AddressRange> ranges{{first.slot(0), first.term()}};
    for (const OfficeMap& map : {first, second}) {
      ranges.push_back({map.term(), map.verdicts(0)});
      ranges.push_back({map.head(0), map.ring(0)});
      for (Seat seat = 0; seat < map.seats(); ++seat) {
        for (const Address start : {map.verdicts(seat), map.kept(seat), map.ring(seat)})
          ranges.push_back({start, start + 4 * kLineBytes});
      }
    }
    for (const char* name : kNames) {
      const Annex annex = annex_in(world.layout(), first.space(), scene_.entry(name).index);
      for (const Extent& part : {annex.sources, annex.retention})
        ranges.push_back({part.address, part.address + part.size});
    }
    std::vector<Address> used;
    for (const auto [begin, end] : ranges) {
      for (Address line = begin; line < end; line += kLineBytes) {
        const OfficeMap& map = line < second.term() ? first : second;
        // A format fills in every seal, and only each sender's first few come to be used.
        const bool is_spare_seal = line >= map.seal(0, 0) && line < map.journal() &&
                                   (line - map.seal(0, 0)) / kLineBytes % OfficeMap::kWindow >= 2;
        if (!is_spare_seal && read_line(world.memory(), line) != Line{}) used.push_back(line);
      }
    }
    return used;
  }

  void suffer(Address line, std::optional<unsigned> flipped_bit) {
    sim::World& world = scene_.world;
    flipped_bit ? flip(world, line, *flipped_bit) : write_line(world.memory(), line, {});
    const Seat steward = first_office(world).sibling(1).own_seat();
    world.revoke(steward, world.revoked_through(steward) + kLifeStep);
    for (int round = 0; round < 2; ++round) write_rows();
    std::multiset<std::string> stored;
    for (const char* name : kNames) {
      for (const std::string& row : rows_unlocked(locker_.column(name))) stored.insert(row);
    }
    for (const std::string& row : confirmed_) EXPECT_TRUE(stored.contains(row)) << row;
    EXPECT_EQ(std::ranges::adjacent_find(stored), stored.end());
  }

 private:
  static constexpr std::array kNames{"x", "y"};
  static constexpr Duration kPatience = 500ms;

  void write_rows() {
    std::vector<std::pair<std::string, Result<Submission>>> pending;
    for (const char* name : kNames) {
      const std::string row = std::to_string(++sent_);
      Result<Guard> guard = locker_.column(name).domain().lock(kPatience);
      if (guard && append(*guard, bytes(row))) confirmed_.push_back(row);
    }
    for (const char* name : kNames) {
      const std::string row = std::to_string(++sent_);
      pending.emplace_back(row, sender_.column(name).submit(bytes(row)));
    }
    const std::string fed = std::to_string(++sent_);
    pending.emplace_back(fed, source_->submit(bytes(fed), sent_));
    for (auto& [row, submission] : pending) {
      if (!submission) continue;
      if (const Result<Receipt> receipt = submission->wait(kPatience); receipt && *receipt)
        confirmed_.push_back(row);
    }
  }

  Scene scene_{1, {.peers = 8, .domains = 4, .size = 1 << 30, .dead_after = 2s}};
  Peer &locker_ = scene_.join(), &sender_ = scene_.join(), &feeder_ = scene_.join();
  std::optional<Column::Source> source_;
  std::uint64_t sent_ = 0;
  Texts confirmed_;
};

class EveryLineOfAnOffice : public testing::TestWithParam<std::optional<unsigned>> {};

TEST_P(EveryLineOfAnOffice, MayBeDamagedWhilePeersRun) {
  const std::vector<Address> lines = BusyOffices().lines();
  ASSERT_GT(lines.size(), 50U);
  for (std::size_t i = 0; i < lines.size() && !HasFailure(); i += kSanitized ? 23 : 1) {
    SCOPED_TRACE(text("the line at ", lines[i]));
    BusyOffices().suffer(lines[i], GetParam());
  }
}

INSTANTIATE_TEST_SUITE_P(With, EveryLineOfAnOffice, testing::Values(std::nullopt, 0U, 68U, 130U, 511U),
                         [](const auto& info) { return info.param ? text("Bit", *info.param) : "Zeros"; });

}  // namespace
}  // namespace fablock::test
