// What a sender's polls read over a network, and how soon they find the verdicts. A plain array stands for
// the server, and the test judges the parcels itself.
#include "steward/outbox.hpp"
#include "tests/column/scene.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

class Answers : public testing::Test {
 protected:
  static constexpr Seat kSender = 1;
  static constexpr Life kLife = 16;
  static constexpr Duration kTick = 10ms;

  struct Sent {
    ParcelCover cover;
    std::vector<RunVerdict> verdicts{};
    Time judged_at{};
  };

  void pass_a_tick() {
    now += kTick;
    for (; judged < sent.size() && sent[judged].judged_at <= now; ++judged) judge(sent[judged]);
  }

  // One packet: a parcel if there is room, and a poll.
  void tick(std::size_t runs, Duration wait) {
    pass_a_tick();
    for (std::size_t run = 0; run < runs && outbox.room() > 0; ++run) outbox.begin_run({});
    if (outbox.cut(now)) note_parcel(wait);
    if (const std::optional<OutboxPoll> poll = outbox.add_poll(batch, now)) decide(*poll);
    late += judged - decided;
  }

  void run(int ticks, std::size_t runs, Duration least_wait, Duration spread) {
    for (; ticks > 0; --ticks) tick(runs, least_wait + Duration(chance.below(spread.count() + 1)));
  }

  void decide(const OutboxPoll& poll) {
    carry_out();
    for (std::span<const RunVerdict> found; !(found = outbox.decide(batch, poll, now)).empty(); ++decided) {
      EXPECT_THAT(sent.at(decided).verdicts, testing::ElementsAreArray(found));
      runs_decided += found.size();
    }
    batch.clear();
  }

  double bytes_for_a_run() const {
    return static_cast<double>(bytes_read) / static_cast<double>(runs_decided);
  }

  const Layout layout{{.table_id = 5, .seats = 2, .domains = 4096, .size = 32 << 20, .dead_after = 1s}};
  const Costs costs{.network = true, .store_granule = 8};
  const OfficeMap map{layout, {.start = 24 << 20, .ring_bytes = 1 << 20, .offices = 1}, costs};
  OfficeOutbox outbox{map, kSender, kLife, 0, costs};
  AccessBatch batch{{.stripe_bytes = layout.stripe_bytes()}, 0};
  sim::Chance chance{1};
  Time now{};
  std::function<RunVerdict()> next_verdict = [this] {
    return RunVerdict{RunVerdict::committed, chance.below(std::uint64_t{1} << (12 + chance.below(14))), 7};
  };
  std::vector<Sent> sent;
  std::size_t judged = 0, decided = 0, runs_decided = 0, bytes_read = 0;
  std::size_t late = 0;  // Counts the ticks that judged parcels have waited for a further poll.

 private:
  void note_parcel(Duration wait) {
    outbox.add_writes(batch);
    Sent& parcel = sent.emplace_back(Sent{load_plain<ParcelCover>({batch.written(), sizeof(ParcelCover)})});
    std::generate_n(std::back_inserter(parcel.verdicts), parcel.cover.runs, next_verdict);
    parcel.judged_at = now + wait;
    batch.clear();
  }

  void judge(const Sent& parcel) {
    std::vector<std::byte> scratch;
    const Seal seal = write_verdicts(batch, map, verdict_ring(map, ParcelLimits(map), kSender), parcel.cover,
                                     parcel.verdicts, scratch);
    write_cursor(batch, map, kSender, {kLife, parcel.cover.number + 1});
    write_seal(batch, map, kSender, seal);
    carry_out();
    batch.clear();
  }

  void carry_out() {
    batch.post_by([&](const std::shared_ptr<AccessBatch::Bytes>& answer) {
      const std::byte* from = batch.written();
      std::byte* into = answer->data();
      for (const AccessBatch::Item& item : batch.items()) {
        if (item.writes) {
          std::memcpy(&memory_[item.address], std::exchange(from, from + item.size), item.size);
        } else {
          std::memcpy(std::exchange(into, into + item.size), &memory_[item.address], item.size);
          bytes_read += item.size;
        }
      }
      return BatchTicket();
    });
  }

  std::vector<std::byte> memory_ = std::vector<std::byte>(layout.stripe_bytes());
};

TEST_F(Answers, AreSmallAndSeldomLateUnderASteadyLoad) {
  run(5000, 12, 25ms, 15ms);
  EXPECT_LT(bytes_for_a_run(), 13);
  EXPECT_LT(late, sent.size() / 50);
}

TEST_F(Answers, AreNoLargerBehindABacklog) {
  run(20'000, 500, 500ms, 1s);
  EXPECT_GT(decided, 1000U);
  EXPECT_LT(bytes_for_a_run(), 13);
}

TEST_F(Answers, ComeWithTheFirstPollAfterARareStall) {
  run(200, 12, 25ms, 0ms);
  tick(12, 100ms);
  run(200, 12, 25ms, 0ms);
  EXPECT_EQ(late, 0U);
}

TEST_F(Answers, ComeWithTheFirstPollHoweverLongALightLoadWaits) {
  for (Duration wait = 10ms; wait < 1s; wait += 1ms) tick(1, wait);
  EXPECT_EQ(late, 0U);
}

TEST_F(Answers, AreLateOnlyBrieflyOnceABacklogHasGone) {
  run(1000, 12, 1s, 0ms);
  run(110, 12, 15ms, 0ms);
  late = 0;
  run(100, 12, 15ms, 0ms);
  EXPECT_EQ(late, 0U);
}

TEST_F(Answers, AreRightWhenTheyAreFarLongerThanGuessed) {
  const auto usual = next_verdict;
  const auto longest = [&] {
    return RunVerdict{RunVerdict::committed, low_bits(60) - chance.below(9), chance.next() >> 16, true};
  };
  for (int change = 0; change < 100; ++change) {
    next_verdict = change % 2 == 0 ? usual : longest;
    run(20, 1 + chance.below(40), 5ms, 30ms);
  }
  run(10, 0, 0ms, 0ms);
  EXPECT_EQ(decided, sent.size());
}

// Only a strict poll gives a verdict up for lost.
TEST_F(Answers, AreNotInDoubtBecauseAStrictPollReadTooFewBytes) {
  run(20, 12, 5ms, 0ms);
  next_verdict = [] { return RunVerdict{RunVerdict::committed, low_bits(50), 7}; };
  tick(12, 5ms);
  pass_a_tick();
  decide(outbox.add_strict_poll(batch, now));
  ASSERT_EQ(decided + 1, judged) << "the guess was to be too short";
  decide(outbox.add_strict_poll(batch, now));
  EXPECT_EQ(decided, sent.size());
}

TEST_F(Answers, OfABusySenderStayInOnePage) {
  run(5000, 12, 25ms, 15ms);
  for (const Sent& parcel : sent)
    ASSERT_LE((parcel.cover.first_verdict + parcel.cover.runs) * RunVerdict::kBytes, Layout::kPageBytes);
}

}  // namespace
}  // namespace fablock::detail
