// A transaction with every kind of party, whose writer is killed or stopped at every step.
#include <map>
#include <set>

#include "tests/raw/plain.hpp"

namespace fablock::test {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

// Two have plain bytes, one loses a row, one gains two, and one does both.
const Texts kNames{"left", "right", "source", "target", "both"};
constexpr std::uint64_t kFar = 3000;  // In the blank part.
const std::string kBefore(100, 'b'), kAfter(100, 'a');

bool is_plain(const std::string& name) { return name == "left" || name == "right"; }

struct Writer {
  // The domain that is named first decides.
  Writer(Scene& scene, std::size_t first) : peer(scene.join()), names(kNames) {
    std::rotate(names.begin(), names.begin() + static_cast<std::ptrdiff_t>(first), names.end());
    for (const Column& column : peer.columns(names)) {
      domains.push_back(column.domain());
      if (is_plain(column.domain().name())) {
        write_text(column.domain(), 30, kBefore);
      } else {
        column.append(bytes("old")).value();
      }
    }
  }

  // `then` gets each column's guard afterwards.
  void commit(const std::function<void(const std::string&, Guard&)>& then = {}) {
    auto guards = lock_all(domains);
    if (!guards) return;
    Transaction transaction;
    for (std::size_t i = 0; i < names.size(); ++i) {
      Guard& guard = (*guards)[i];
      if (is_plain(names[i])) transaction.write(guard, 30, bytes(kAfter)).write(guard, kFar, bytes("a"));
      if (names[i] == "source" || names[i] == "both") transaction.truncate(guard, 1);
      if (names[i] == "target" || names[i] == "both")
        transaction.append(guard, bytes("new")).append(guard, {});
    }
    receipt = transaction.commit();
    for (std::size_t i = 0; then && i < names.size(); ++i) {
      if (!is_plain(names[i])) then(names[i], (*guards)[i]);
    }
  }

  Peer& peer;
  Texts names;
  std::vector<Domain> domains;
  std::optional<Receipt> receipt;
};

bool judge_bytes(const std::string& text) {
  EXPECT_THAT(text, AnyOf(kBefore + '\0', kAfter + 'a'));
  return text.back() == 'a';
}

bool judge_rows(const std::string& name, const Texts& rows) {
  const Texts after = name == "source" ? Texts{}
                      : name == "both" ? Texts{"new", ""}
                                       : Texts{"old", "new", ""};
  EXPECT_THAT(rows, AnyOf(Texts{"old"}, after)) << name;
  return rows == after;
}

bool committed_in(const std::string& name, Guard& guard) {
  if (is_plain(name)) return judge_bytes(read_text(guard, 30, 100) + read_text(guard, kFar, 1));
  return judge_rows(name, read_to_the_end([&](const Range& range) { return read_rows(guard, range); }));
}

bool committed_for_owner(const Peer& peer, const std::string& name) {
  Guard guard = peer.table.find(name)->lock().value();
  return committed_in(name, guard);
}

// Empty if a writer is in the way.
std::optional<bool> committed_for_reader(const Peer& peer, const std::string& name, Deadline deadline = 1s) {
  if (!is_plain(name)) {
    const Result<Rows> rows = Column(peer.table.find(name).value()).read();
    if (rows.is(Errc::truncated)) return std::nullopt;
    Texts texts;
    for (std::size_t row = 0; row < rows->rows.size(); ++row) texts.push_back(as_text((*rows)[row]));
    return judge_rows(name, texts);
  }
  std::string near(100, '?'), far(1, '?');
  const Result<Seen> seen =
      seatless(peer.process, name).peek(std::array{into(30, near), into(kFar, far)}, deadline);
  if (seen.is(Errc::timeout)) return std::nullopt;
  seen.value();
  return judge_bytes(near + far);
}

void expect_all(const Peer& peer, bool committed, const Texts& names = kNames) {
  for (const std::string& name : names) {
    EXPECT_EQ(committed_for_reader(peer, name), committed) << name;
    EXPECT_EQ(committed_for_owner(peer, name), committed) << name;
  }
}

std::size_t first_of(const Scene& scene) { return scene.world.seed() % kNames.size(); }

bool crash_writer(Scene& scene, std::uint64_t step, sim::Fate fate) {
  auto writer = std::make_shared<Writer>(scene, first_of(scene));
  return scene.crash(writer->peer, step, fate, [writer] { writer->commit(); });
}

TEST(TransactionCrash, ReadersAndOwnersFindAllOrNone) {
  std::set<std::string> marks;
  at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    scene.world.on_mark(
        [&](sim::Process&, std::string_view branch, std::uint64_t) { marks.emplace(branch); });
    const bool struck = crash_writer(scene, step, fate);
    const Peer& survivor = scene.join();
    Texts names = kNames;
    std::rotate(names.begin(), names.begin() + static_cast<std::ptrdiff_t>(step % names.size()), names.end());
    const bool committed = committed_for_reader(survivor, "left").value();
    EXPECT_TRUE(committed || struck);
    expect_all(survivor, committed, names);
    EXPECT_THAT(scene.faults(), ElementsAre());
    return struck;
  });
  EXPECT_THAT(marks, testing::IsSupersetOf({"redo.replayed", "redo.dropped", "column.deliver_promises"}));
}

TEST(TransactionCrash, SurvivorsThatEachHoldOneDomainAgree) {
  at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    const bool struck = crash_writer(scene, step, fate);
    std::deque<Guard> guards;
    std::vector<Peer*> survivors;
    for (const std::string& name : kNames) {
      survivors.push_back(&scene.join());
      guards.push_back(survivors.back()->table.find(name)->lock().value());
    }
    std::vector<sim::Task<bool>> tasks;
    for (std::size_t i = 0; i < kNames.size(); ++i)
      tasks.push_back(survivors[i]->process.async([&, i] { return committed_in(kNames[i], guards[i]); }));
    std::set<bool> answers;
    for (auto& task : tasks) answers.insert(task.get());
    EXPECT_EQ(answers.size(), 1U);
    return struck;
  });
}

TEST(TransactionCrash, TheAnswerOutlivesWhateverHappensToOneDomain) {
  at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    const bool struck = crash_writer(scene, step, fate);
    const Peer& survivor = scene.join();
    for (const std::string& name : kNames) survivor.table.find(name)->lock()->mark_clean();
    const bool committed = committed_for_reader(survivor, "target").value();
    const std::string& name = kNames[(scene.world.seed() / kFates.size() + step) % kNames.size()];
    if (step % 2 == 0) survivor.table.remove(name).value();
    Guard guard = survivor.table.domain(name, kPage)->lock().value();
    Transaction other;
    (is_plain(name) ? other.write(guard, 0, bytes("x")) : other.truncate(guard, bounds(guard)->tail))
        .commit()
        .value();
    Texts others = kNames;
    std::erase(others, name);
    expect_all(survivor, committed, others);
    return struck;
  });
}

TEST(TransactionCrash, ACrashDuringRecoveryChangesNoAnswer) {
  constexpr std::uint64_t kStride = kSanitized ? 29 : 7;
  for (std::uint64_t first_step = 0, struck = 1; struck != 0 && !HasFailure(); first_step += kStride) {
    SCOPED_TRACE(detail::text("first step ", first_step));
    at_every_step([&](std::uint64_t second_step) {
      Scene scene(first_step);
      struck = crash_writer(scene, first_step, sim::Fate::any) ? 1 : 0;
      Peer& second = scene.join();
      const bool committed = committed_for_reader(second, "left").value();
      const bool again = scene.crash(second, second_step * 5, sim::Fate::any, [&] {
        for (const std::string& name : kNames) {
          Guard guard = second.table.find(name)->lock().value();
          std::ignore = bounds(guard);
        }
      });
      expect_all(scene.join(), committed);
      return again;
    });
  }
}

TEST(TransactionCrash, ARevokedWriterIsNeverToldTheWrongOutcome) {
  in_every_scene([&](Scene& scene, std::uint64_t step) {
    Writer writer(scene, first_of(scene));
    const bool struck = scene.interrupt(
        writer.peer, step, [&] { scene.revoke(writer.peer); }, [&] { writer.commit(); });
    const Peer& survivor = scene.join();
    Outcome outcome = writer.receipt ? writer.receipt->outcome : Outcome::not_committed;
    if (outcome == Outcome::unknown) outcome = settle(survivor.table, writer.receipt->token).value();
    expect_all(survivor, outcome == Outcome::committed);
    return struck;
  });
}

TEST(TransactionCrash, LostGuardsRowSettlesAsCommitted) {
  for (const bool by_transaction : {false, true}) {
    in_every_scene([&](Scene& scene, std::uint64_t step) {
      Writer writer(scene, first_of(scene));
      std::map<std::string, Receipt> receipts;
      const auto add_a_row = [&](const std::string& name, Guard& guard) {
        receipts[name] = by_transaction ? Transaction().append(guard, bytes("next")).commit()
                                        : Draft(guard, bytes("next")).commit();
      };
      const bool struck = scene.interrupt(
          writer.peer, step, [&] { scene.revoke(writer.peer); }, [&] { writer.commit(add_a_row); });
      const Peer& survivor = scene.join();
      for (const auto& [name, receipt] : receipts) {
        const Outcome outcome = receipt.outcome == Outcome::unknown
                                    ? settle(survivor.table, receipt.token).value()
                                    : receipt.outcome;
        Guard guard = survivor.table.find(name)->lock().value();
        const Texts rows = read_to_the_end([&](const Range& range) { return read_rows(guard, range); });
        EXPECT_EQ(std::ranges::count(rows, "next"), outcome == Outcome::committed ? 1 : 0) << name;
      }
      return struck;
    });
  }
}

TEST(TransactionCrash, AReaderThatHasSeenOnePartSeesTheOthersOrWaits) {
  in_every_scene([&](Scene& scene, std::uint64_t step) {
    Writer writer(scene, first_of(scene));
    const Peer& reader = scene.join();
    std::vector<bool> answers;
    const bool struck = scene.interrupt(
        writer.peer, step,
        [&] {
          auto look = reader.process.async([&] {
            for (const std::string& name : kNames) {
              if (const auto committed = committed_for_reader(reader, name, 0s))
                answers.push_back(*committed);
            }
          });
          look.get();
        },
        [&] { writer.commit(); });
    // A reader that shares the cache of the stopped writer may write back its commit for it.
    EXPECT_TRUE(std::ranges::is_sorted(answers));
    return struck;
  });
}

TEST(TransactionCrash, APlainWriteNeverOverwritesAFirstRowThatACrashHasHidden) {
  at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const std::vector<Column> columns = victim.columns({"a", "b"});
    const bool struck =
        scene.crash(victim, step, fate, [&] { std::ignore = append_all(columns, bytes("row")); });
    const Peer& survivor = scene.join();
    const bool committed = !rows_unlocked(survivor.column("a")).empty();
    for (const char* name : {"b", "a"})
      EXPECT_EQ(survivor.table.find(name)->lock()->write(0, bytes("x")).is(Errc::invalid_argument),
                committed);
    return struck;
  });
}

// The whole transaction falls between two steps of the reader, or as much of it as a crash allows.
TEST(TransactionCrash, AReaderOfAColumnNeverSeesItHalfChanged) {
  for (std::uint64_t last = 100; last < 260 && !HasFailure(); last += kSanitized ? 31 : 3) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(last);
      Writer writer(scene, first_of(scene));
      Peer& reader = scene.join();
      const Column both(reader.table.find("both").value());
      const auto write = [&] { scene.crash(writer.peer, last, sim::Fate::any, [&] { writer.commit(); }); };
      return scene.interrupt(reader, step, write, [&] {
        EXPECT_THAT(both.bounds().value(), AnyOf(Bounds{0, 1}, Bounds{1, 3}));
        committed_for_reader(reader, "both");
      });
    });
  }
}

}  // namespace
}  // namespace fablock::test
