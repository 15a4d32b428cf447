// The contract of batch.hpp and batch_stream.hpp, over every back end.
#include <random>

#include "fabric/batch_stream.hpp"
#include "fabric/silence_limit.hpp"
#include "platform/interruption.hpp"
#include "tests/fabric/batches.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAreArray;
using Cut = Rig::Cut;

class BatchContract : public TwoAttached {
 protected:
  BatchContract() : TwoAttached(kTwoStripes) {}

  void SetUp() override {
    near_ = open_stream(*ann_, 0);
    far_ = open_stream(*ann_, 1);
    for (const auto& stream : {near_, far_}) {
      AccessBatch zeros(kTwoStripes, stream == near_ ? 0 : 1);
      for (std::size_t line = 0; line < kLines; ++line) put(zeros, place(line, zeros.stripe()), 0);
      finish(stream->post(zeros));
    }
  }
  void TearDown() override { rig_->heal(); }

  Platform& platform() const { return site_->platform; }
  // The limit only turns a hang into a failure.
  void finish(const BatchTicket& ticket) const {
    ASSERT_EQ(ticket.wait({.deadline = platform().now() + 60s}), WaitEnd::done);
  }
  BatchTicket post_word(std::size_t line, std::uint64_t word, std::uint32_t stripe = 0,
                        std::span<const BatchTicket> after = {}) const {
    AccessBatch batch(kTwoStripes, stripe);
    put(batch, place(line, stripe), word);
    return (stripe == 0 ? near_ : far_)->post(batch, after);
  }
  std::uint64_t bob_reads(std::size_t line, std::uint32_t stripe = 0) const {
    return read_word(*bob_, place(line, stripe));
  }

  static constexpr std::size_t kLines = 32;

  std::shared_ptr<BatchStream> near_, far_;
};

TEST_P(BatchContract, RangesOfAnySizeAndAlignmentAreReadAsTheyWereLastWrittenByAnybody) {
  constexpr std::size_t kBytes = 700'000;  // Several runs, each way.
  std::vector<std::byte> expected = pattern(kBytes, 0);
  const std::array streams{near_, open_stream(*bob_, 0)};
  AccessBatch batch(kTwoStripes, 0);
  batch.write(kData + 3, expected);
  finish(near_->post(batch));
  std::mt19937 random(1);
  for (unsigned round = 1; round <= 20; ++round) {
    batch.clear();
    for (int write = 0; write < 20; ++write) {
      const std::size_t size = random() % (write == 0 ? 100'000 : 100),
                        at = random() % (round % 2 == 0 ? 500 : kBytes - size);
      const std::vector<std::byte> bytes = pattern(size, random());
      std::ranges::copy(bytes, expected.begin() + static_cast<std::ptrdiff_t>(at));
      batch.write(kData + 3 + at, bytes);
      batch.fence();
    }
    const ReadSlot start = batch.read(kData + 3, 601),
                   rest = batch.read(kData + 604, round % 10 == 0 ? kBytes - 601 : 0);
    finish(streams.at(random() % 2)->post(batch));
    ASSERT_TRUE(std::ranges::equal(batch.result(start), std::span(expected).first(start.size))) << round;
    ASSERT_TRUE(std::ranges::equal(batch.result(rest), std::span(expected).subspan(start.size, rest.size)))
        << round;
  }
}

TEST_P(BatchContract, NobodySeesAWriteBeforeOneThatAFenceOrATicketPutsAheadOfIt) {
  constexpr std::uint64_t kRounds = 200;
  const auto writer = platform().start_thread("writer", [&] {
    AccessBatch batch(kTwoStripes, 0);
    for (std::uint64_t round = 1; round <= kRounds; ++round) {
      const BatchTicket first = post_word(0, round, 1);
      batch.clear();
      put(batch, place(1), round);
      batch.fence();
      put(batch, place(0), round);
      const BatchTicket second = near_->post(batch, {&first, 1});
      if (round % 8 == 0) finish(second);
    }
  });
  const std::shared_ptr<BatchStream> reader = open_stream(*bob_, 0);
  AccessBatch look(kTwoStripes, 0);
  const ReadSlot last = look.read(place(0), 8);
  look.fence();
  const ReadSlot earlier = look.read(place(1), 8);
  ASSERT_TRUE(await(platform(), [&] {
    finish(reader->post(look));
    EXPECT_GE(word_in(look, earlier), word_in(look, last));
    EXPECT_GE(bob_reads(0, 1), word_in(look, earlier));
    return word_in(look, last) == kRounds;
  }));
}

TEST_P(BatchContract, ARevokedLifesBatchesFailAndLandNowhere) {
  const std::shared_ptr<BatchStream> side = open_stream(*ann_, 0, StreamKind::side);
  const BatchTicket before = post_word(0, 1);
  finish(before);
  revoke_ann();
  EXPECT_THAT(attempt([&] { finish(post_word(0, 2)); }), FailsWith(Errc::revoked));
  EXPECT_THAT(attempt([&] { finish(post_word(0, 2, 1)); }), FailsWith(Errc::revoked));
  AccessBatch empty(kTwoStripes, 0);
  EXPECT_THAT(attempt([&] { finish(side->post(empty)); }), FailsWith(Errc::revoked));
  EXPECT_TRUE(before.poll());
  EXPECT_EQ(bob_reads(0), 1);
  EXPECT_EQ(bob_reads(0, 1), 0);
}

// Volatile writes go with their leader, and real mirrors elect another whenever it stalls.
using VolatileBatches = BatchContract;
INSTANTIATE_TEST_SUITE_P(Conformance, VolatileBatches,
                         testing::Values("mapped", "direct", "simulated", "served", "served_interleaved",
                                         "served_proxied", "simulated_served", "simulated_mirrored"),
                         rig_name);

TEST_P(VolatileBatches, ARelaxedBatchSeesOthersVolatileAndCommittedWritesButNoneOfARevokedLife) {
  const std::vector<std::byte> parcel = pattern(300'000, 0);  // Two runs, each way.
  AccessBatch send(kTwoStripes, 0), look(kTwoStripes, 0);
  send.write_volatile(place(kLines) + 3, parcel);
  const BatchTicket committed = post_word(0, 7);
  finish(near_->post(send, {&committed, 1}));
  EXPECT_THAT(attempt([&] { send.read(place(0), 8); }), FailsWith(Errc::invalid_argument, "cannot share"));

  revoke_ann();
  put_volatile(send, place(kLines + 1), 1);
  EXPECT_THAT(attempt([&] { finish(near_->post(send)); }), FailsWith(Errc::revoked));
  const ReadSlot word = look.read_relaxed(place(0), 8);
  const ReadSlot sent = look.read_volatile(place(kLines) + 3, parcel.size());
  finish(open_stream(*bob_, 0)->post(look));
  EXPECT_EQ(word_in(look, word), 7);
  EXPECT_TRUE(std::ranges::equal(look.result(sent), parcel));
}

TEST_P(BatchContract, MistakesAreRefusedAndCostNoLife) {
  AccessBatch batch(kTwoStripes, 0);
  const Address end = kTwoStripes.stripe_bytes;
  EXPECT_THAT(attempt([&] { batch.read(end - 4, 8); }), FailsWith(Errc::out_of_range, "outside stripe 0"));
  EXPECT_THAT(attempt([&] { batch.write(8, ~std::size_t{0}); }), FailsWith(Errc::out_of_range));
  EXPECT_THAT(attempt([&] { AccessBatch(kTwoStripes, 2); }), FailsWith(Errc::out_of_range));
  put(batch, place(0), 1);
  EXPECT_THAT(attempt([&] { far_->post(batch); }), FailsWith(Errc::invalid_argument, "stripe 1"));
  const std::unique_ptr<Fabric> observer = pool_->observe();
  EXPECT_THAT(attempt([&] { open_stream(*observer, 0)->post(batch); }), FailsWith(Errc::invalid_argument));
  finish(near_->post(batch));

  batch.clear();
  const ReadSlot slot = batch.read(place(0), 8);
  finish(open_stream(*observer, 0)->post(batch));
  EXPECT_EQ(word_in(batch, slot), 1);
}

// Over a network that holds batches up, and on memory, where the same calls find them done.
class DelayedBatches : public BatchContract {
 protected:
  WaitEnd if_cut(WaitEnd end) const { return rig_->has_faults() ? end : WaitEnd::done; }
};

TEST_P(DelayedBatches, SixteenBatchesOfThousandsOfRangesAreInFlightAndLandInOrder) {
  constexpr std::size_t kRanges = 2000;
  std::vector<AccessBatch> batches;
  std::vector<BatchTicket> tickets;
  std::vector<ReadSlot> own_lines;
  rig_->cut(0, Cut::replies);
  for (std::uint64_t pass = 1; pass <= 16; ++pass) {
    AccessBatch& batch = batches.emplace_back(kTwoStripes, 0);
    for (std::size_t range = 0; range < kRanges; ++range) put(batch, place(kLines + 2 * range), pass);
    put(batch, place(pass), 100 + pass);
    batch.fence();
    own_lines.push_back(batch.read(place(pass), sizeof pass));
    tickets.push_back(near_->post(batch));
  }
  // None has had an answer, and yet all have gone.
  ASSERT_TRUE(await(platform(), [&] { return bob_reads(16) == 116; }));
  EXPECT_EQ(tickets.front().poll(), !rig_->has_faults());
  rig_->heal();
  finish(tickets.back());
  for (std::size_t pass = 0; pass < 16; ++pass) {
    ASSERT_TRUE(tickets[pass].poll());
    EXPECT_EQ(word_in(batches[pass], own_lines[pass]), 101 + pass);
  }
  for (std::size_t range = 0; range < kRanges; range += 97) EXPECT_EQ(bob_reads(kLines + 2 * range), 16);
}

TEST_P(DelayedBatches, ABatchWaitsForTheTicketsThatItNamesAndSoDoThoseBehindIt) {
  rig_->cut(1, Cut::requests);
  const BatchTicket first = post_word(0, 1, 1);
  post_word(0, 2, 0, {&first, 1});
  const BatchTicket behind = post_word(1, 3);
  EXPECT_EQ(behind.wait({.deadline = platform().now() + 50ms}), if_cut(WaitEnd::deadline));
  EXPECT_EQ(bob_reads(0) + bob_reads(1), rig_->has_faults() ? 0 : 5);
  rig_->heal();
  finish(behind);
  EXPECT_THAT((std::array{bob_reads(0, 1), bob_reads(0), bob_reads(1)}), ElementsAreArray({1, 2, 3}));
}

TEST_P(DelayedBatches, TheSideStreamPassesTheMainOneAndAStoreDoesNot) {
  rig_->cut(1, Cut::requests);
  const BatchTicket first = post_word(0, 1, 1);
  post_word(0, 2, 0, {&first, 1});
  write_word(*ann_, place(0), 3);
  AccessBatch aside(kTwoStripes, 0);
  put(aside, place(1), 4);
  finish(open_stream(*ann_, 0, StreamKind::side)->post(aside));
  EXPECT_EQ(bob_reads(1), 4);
  rig_->heal();
  ann_->complete();
  EXPECT_EQ(bob_reads(0), 3);
}

TEST_P(DelayedBatches, AWaitEndsAtItsDeadlineAndTheBatchStillLands) {
  rig_->cut(0, Cut::requests);
  const BatchTicket ticket = post_word(0, 1);
  const Time deadline = platform().now() + 20ms;
  EXPECT_EQ(ticket.wait({.deadline = Time::min()}), if_cut(WaitEnd::deadline));
  EXPECT_EQ(ticket.wait({.deadline = deadline}), if_cut(WaitEnd::deadline));
  EXPECT_TRUE(!rig_->has_faults() || platform().now() >= deadline);
  rig_->heal();
  finish(ticket);
  EXPECT_EQ(ticket.wait({.deadline = Time::min()}), WaitEnd::done);
  EXPECT_EQ(bob_reads(0), 1);
}

TEST_P(DelayedBatches, AWaitEndsOnceItsOwnServerHasBeenSilentForAsLongAsItTolerates) {
  rig_->cut(0, Cut::replies);
  const Time posted = platform().now();
  const BatchTicket ticket = post_word(0, 1);
  EXPECT_EQ(ticket.wait({.silence = 200ms}), if_cut(WaitEnd::silent));
  EXPECT_TRUE(!rig_->has_faults() || platform().now() - posted >= 200ms);
  EXPECT_EQ(ticket.wait({.deadline = Time::min(), .silence = 200ms}), if_cut(WaitEnd::silent));
  EXPECT_EQ(ticket.wait({.deadline = platform().now() + 5ms, .silence = 1h}), if_cut(WaitEnd::deadline));
  EXPECT_EQ(post_word(0, 2, 1).wait({.silence = 60s}), WaitEnd::done);
  rig_->heal();
  finish(ticket);
}

TEST_P(DelayedBatches, AStopEndsItsOwnWaitAndNoOther) {
  rig_->cut(0, Cut::requests);
  const BatchTicket ticket = post_word(0, 1);
  std::stop_source stop;
  auto bystander = platform().start_thread("bystander", [&] { finish(ticket); });
  const auto stopper = platform().start_thread("stopper", [&] {
    platform().sleep_until(platform().now() + 5ms);
    request_stop(stop);
  });
  for (int wait = 0; wait < 2; ++wait)
    EXPECT_EQ(ticket.wait({.stop = stop.get_token()}), if_cut(WaitEnd::stopped));
  rig_->heal();
  bystander.reset();
  EXPECT_EQ(ticket.wait({.stop = stop.get_token()}), WaitEnd::done);
}

TEST_P(DelayedBatches, TheThreadsOwnDeadlineAndStopCountForNothing) {
  std::stop_source stop;
  request_stop(stop);
  const Interruption stopped(stop.get_token(), "stopped");
  const SilenceLimit late(platform(), *ann_, platform().now());
  rig_->cut(0, Cut::requests);
  const BatchTicket ticket = post_word(0, 1);
  const auto healer = platform().start_thread("healer", [&] {
    platform().sleep_until(platform().now() + 300ms);
    rig_->heal();
  });
  EXPECT_EQ(ticket.wait({}), WaitEnd::done);
}

TEST_P(DelayedBatches, AfterAReconnectionEachWriteHasLandedOnceAndInOrder) {
  rig_->cut(0, Cut::replies);
  post_word(0, 1);
  ASSERT_TRUE(await(platform(), [&] { return bob_reads(0) == 1; }));
  write_word(*bob_, place(0), 2);
  bob_->complete();
  rig_->cut(0, Cut::requests);
  for (std::uint64_t word = 1; word <= 100; ++word) post_word(1, word);
  AccessBatch look(kTwoStripes, 0);
  const ReadSlot once = look.read(place(0), 8), last = look.read(place(1), 8);
  const BatchTicket ticket = near_->post(look);
  rig_->break_connections();
  finish(ticket);
  EXPECT_EQ(word_in(look, once), 2);
  EXPECT_EQ(word_in(look, last), 100);
}

TEST_P(DelayedBatches, ARevocationThatOvertakesBatchesFailsThemAndThoseThatFollow) {
  rig_->cut(1, Cut::requests);
  const BatchTicket first = post_word(0, 1, 1);
  const BatchTicket second = post_word(0, 1, 0, {&first, 1});
  revoke_ann();
  rig_->heal();
  for (const BatchTicket& ticket : {first, second})
    EXPECT_EQ(attempt([&] { finish(ticket); }).is(Errc::revoked), rig_->has_faults());
  EXPECT_EQ(bob_reads(0) + bob_reads(0, 1), rig_->has_faults() ? 0 : 2);
}

TEST_P(DelayedBatches, ABatchKeepsItsBuffersAndMayBeReusedWhileItIsOnItsWay) {
  AccessBatch batch(kTwoStripes, 0);
  ReadSlot slot;
  const auto build = [&](std::size_t line, std::uint64_t word) {
    batch.clear();
    const std::span<std::byte> bytes = batch.write(place(line), sizeof word);
    std::memcpy(bytes.data(), &word, sizeof word);
    batch.fence();
    slot = batch.read(place(line), sizeof word);
    return bytes.data();
  };
  rig_->cut(0, Cut::requests);
  build(0, 1);
  near_->post(batch);
  const std::byte* const written = build(1, 2);
  const BatchTicket ticket = near_->post(batch);
  EXPECT_EQ(attempt([&] { batch.result(slot); }).is(Errc::invalid_argument), rig_->has_faults());
  rig_->heal();
  finish(ticket);
  EXPECT_EQ(word_in(batch, slot), 2);
  EXPECT_EQ(bob_reads(0), 1);

  const std::byte* const answer = batch.result(slot).data();
  EXPECT_EQ(build(2, 3), written);
  EXPECT_THAT(attempt([&] { batch.result(slot); }), FailsWith(Errc::invalid_argument, "no answer"));
  EXPECT_EQ(near_->reserve(batch, {}), WaitEnd::done);
  finish(near_->post(batch));
  EXPECT_EQ(batch.result(slot).data(), answer);
  EXPECT_EQ(word_in(batch, slot), 3);
}

INSTANTIATE_TEST_SUITE_P(Conformance, BatchContract, testing::ValuesIn(rig_names()), rig_name);
INSTANTIATE_TEST_SUITE_P(Faulty, BatchContract, testing::ValuesIn(faulty_rig_names()), rig_name);
INSTANTIATE_TEST_SUITE_P(Conformance, DelayedBatches, testing::Values("mapped", "direct", "simulated"),
                         rig_name);
INSTANTIATE_TEST_SUITE_P(Faulty, DelayedBatches, testing::ValuesIn(faulty_rig_names()), rig_name);

}  // namespace
}  // namespace fablock::test
