// A writer dies in a transaction, and the records that say how far it had come are lost.
#include "tests/restore/site.hpp"

namespace fablock::test {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::Not;

constexpr std::size_t kWrittenBytes = 2 * kLineBytes;

Receipt fill(std::span<Guard> guards, char letter) {
  const std::string letters(kWrittenBytes, letter);
  Transaction transaction;
  for (Guard& guard : guards) transaction.write(guard, 0, bytes(letters));
  return transaction.commit();
}

std::vector<Guard> hold(const Peer& peer, const Texts& names) {
  return lock_all(peer.table.domains(names, kPage).value()).value();
}

std::string letters_of(Site& site, const Texts& names) {
  std::string letters;
  for (const std::string& name : names)
    letters += as_text(site.copy(site.entry(name).extent.address, kWrittenBytes));
  return letters;
}

// The region before each write of a hold's second transaction, and after the last.
std::vector<Image> moments_of_a_commit(const Texts& names) {
  Site site;
  const Peer& ann = site.join();
  std::vector<Guard> guards = hold(ann, names);
  fill(guards, 'o').value();
  const auto moments = std::make_shared<std::vector<Image>>();
  site.world.on_step([&site, moments](sim::Process&, const sim::Step& step) {
    if (step.kind == sim::Step::write) moments->push_back(site.copy());
  });
  fill(guards, 'n').value();
  moments->push_back(site.copy());
  return std::move(*moments);
}

TEST(LostRecord, ZeroedRecordHalvesTransaction) {
  for (const Texts& names : {Texts{"one"}, Texts{"one", "two", "three"}}) {
    std::set<char> outcomes;
    for (int moment = 0; const Image& image : moments_of_a_commit(names)) {
      ++moment;
      char with_every_record = 0;
      for (unsigned lost = 0; lost < 1U << names.size(); ++lost) {
        SCOPED_TRACE(text(names.size(), " domains, moment ", moment, ", lost records ", lost));
        Site site;
        site.put_back(image);
        site.end_every_life();
        for (std::size_t i = 0; i < names.size(); ++i) {
          if ((lost >> i & 1) != 0) site.zero(site.lines(names[i]).record());
        }
        site.restore();
        const std::string letters = letters_of(site, names);
        if (lost == 0) outcomes.insert(with_every_record = letters.front());
        ASSERT_THAT(letters, Each(with_every_record == 'n' ? 'n' : letters.front()));
        ASSERT_THAT(site.outside.losses, Each(Not(HasSubstr("transaction"))));
      }
    }
    EXPECT_EQ(outcomes, (std::set{'n', 'o'}));
  }
}

// The writer dies when only some words of a record have landed, and one bit of either half then flips.
TEST(LostRecord, FlippedBitRuinsTornRecord) {
  const Texts names{"one", "two"};
  const std::vector<Image> moments = moments_of_a_commit(names);
  const auto restored = [&](std::size_t moment, std::size_t words, std::initializer_list<unsigned> bits) {
    Site site;
    site.put_back(moments[moment]);
    site.end_every_life();
    const Address record = site.lines("two").record();
    const Image before = site.copy(record, kLineBytes);
    site.put_back(moments[moment + 1], record, 8 * words);
    if (site.copy(record, kLineBytes) == before) return Texts{};
    site.flip(record, bits);
    site.restore();
    Texts found(site.outside.losses.begin(), site.outside.losses.end());
    found.push_back(letters_of(site, names));
    return found;
  };
  int torn = 0;
  for (std::size_t moment = 0; moment + 1 < moments.size(); ++moment) {
    for (const std::size_t words : {1, 4, 7}) {
      const Texts undamaged = restored(moment, words, {});
      if (undamaged.empty()) break;
      ++torn;
      for (const unsigned bit : {11, 4 * 64 + 11})
        EXPECT_EQ(restored(moment, words, {bit}), undamaged)
            << "moment " << moment << ", " << words << " words";
    }
  }
  EXPECT_GT(torn, 0);
}

TEST(LostRecord, AFinishedTransactionNeverUndoesALaterWrite) {
  const Texts names{"one", "two"};
  for (const bool same_hold : {true, false}) {
    for (std::size_t i = 0; i < names.size(); ++i) {
      Site site;
      {
        std::vector<Guard> guards = hold(site.join(), names);
        fill(guards, 'o').value();
        if (!same_hold) {
          guards.clear();
          guards = hold(site.join(), names);
        }
        guards[i].write(0, bytes("later")).value();
      }
      site.end_every_life();
      site.zero(site.lines(names[i]).record());
      site.restore();
      EXPECT_THAT(letters_of(site, {names[i]}), testing::StartsWith("later"));
    }
  }
}

TEST(LostRecord, ADoubtAboutALaterOwnerIsNamed) {
  const Texts names{"one", "two"};
  Site site;
  Peer& ann = site.join();
  std::vector<Guard> guards = hold(ann, names);
  fill(guards, 'o').value();
  site.crash_at(ann, site.entry("two").extent.address, [&] { std::ignore = fill(guards, 'n'); });
  hold(site.join(), {"two"}).front().write(0, bytes("later")).value();
  site.end_every_life();
  site.zero(site.lines("two").record());
  site.restore();
  EXPECT_THAT(letters_of(site, {"two"}), testing::StartsWith("latern"));
  EXPECT_THAT(site.outside.losses, Contains(HasSubstr("two: a transaction that a crash cut short may be")));
}

}  // namespace
}  // namespace fablock::test
