// The decoders of mailboxes and journals, on sound input and on garbage.
#include "lock/office/journal.hpp"
#include "steward/inbox.hpp"
#include "steward/outbox.hpp"
#include "tests/column/scene.hpp"

namespace fablock::detail {
namespace {

using Buffer = std::vector<std::byte>;

class MailboxFormat : public testing::TestWithParam<std::uint32_t> {
 protected:
  static constexpr Seat kSender = 1;
  static constexpr Life kLife = 16;

  // Of the batch's first write, or its last. It clears the batch.
  Buffer written(bool last = false) {
    const std::byte* start = batch.written();
    for (std::size_t i = 0; last && i + 1 < batch.items().size(); ++i) start += batch.items()[i].size;
    Buffer bytes(start, start + (last ? batch.items().back() : batch.items().front()).size);
    batch.clear();
    return bytes;
  }

  void write_a_parcel() {
    OfficeOutbox outbox(map, kSender, kLife, 0, costs);
    for (std::uint64_t run = 1 + chance.below(4); run > 0; --run) {
      outbox.begin_run({.index = 3, .generation = 7, .origin = chance.below(2) * 99});
      for (std::uint64_t row = chance.below(3); row > 0; --row)
        outbox.add_row(test::bytes(test::pattern(chance.below(40))));
    }
    outbox.cut({});
    outbox.add_writes(batch);
  }

  // Half of them are of the full width.
  std::uint64_t number_within(unsigned bits) {
    return chance.next() & low_bits(chance.one_in(2) ? bits : chance.below(bits));
  }

  void mutate(Buffer& bytes) {
    for (std::uint64_t change = 1 + chance.below(3); change > 0; --change)
      bytes[chance.below(bytes.size())] =
          static_cast<std::byte>(chance.one_in(2) ? chance.next() : chance.below(2) * 255);
  }

  static void expect_every_bit_checked(Buffer bytes, const std::function<bool(const Buffer&)>& passes) {
    EXPECT_TRUE(passes(bytes));
    EXPECT_FALSE(passes(Buffer(bytes.size())));
    for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      bytes[bit / 8] ^= std::byte{1} << bit % 8;
      EXPECT_FALSE(passes(bytes)) << "bit " << bit;
      bytes[bit / 8] ^= std::byte{1} << bit % 8;
    }
  }

  const Layout layout{
      {.table_id = 5, .seats = 2, .domains = 8, .size = 16 << 20, .dead_after = std::chrono::seconds(1)}};
  const Costs costs{.store_granule = GetParam()};
  const OfficeMap map{layout, {.start = 8 << 20, .ring_bytes = 4096, .offices = 1}, costs};
  const ParcelLimits limits{map};
  AccessBatch batch{{.stripe_bytes = layout.stripe_bytes()}, 0};
  sim::Chance chance{1};
};
INSTANTIATE_TEST_SUITE_P(, MailboxFormat, testing::Values(8, 64));

TEST_P(MailboxFormat, EveryBitOfAParcelAndAHeadIsChecked) {
  write_a_parcel();
  Buffer parcel = written();
  parcel.resize(load_plain<ParcelCover>(parcel).bytes);
  expect_every_bit_checked(parcel, [&](const Buffer& bytes) {
    return SoundParcel::check(map, limits, kSender, bytes).has_value();
  });
  EXPECT_FALSE(SoundParcel::check(map, limits, kSender - 1, parcel));

  write_a_parcel();
  Buffer head = written(/*last=*/true);
  head.resize(RingHead::kBytes);
  expect_every_bit_checked(
      head, [&](const Buffer& bytes) { return RingHead::decode(map, kSender, bytes).has_value(); });
}

TEST_P(MailboxFormat, EveryBitOfAnAnswerIsChecked) {
  const std::vector<RunVerdict> verdicts{{RunVerdict::committed, low_bits(51), low_bits(kEpochBits), true},
                                         {RunVerdict::deleted}};
  Buffer stored;
  const Seal seal = write_verdicts(batch, map, verdict_ring(map, limits, kSender),
                                   {.checksum = 9, .life = kLife, .number = 21, .runs = 2}, verdicts, stored);
  batch.clear();
  expect_every_bit_checked(stored, [&](const Buffer& bytes) {
    std::vector<RunVerdict> found(2);
    const bool passes = decode_verdicts(seal, bytes, found).has_value();
    EXPECT_TRUE(!passes || found == verdicts);
    return passes;
  });

  write_seal(batch, map, kSender, seal);
  stored = written();
  stored.resize(Seal::kBytes);
  EXPECT_EQ(decode_seal(map, kSender, 21, stored), seal);
  expect_every_bit_checked(
      stored, [&](const Buffer& bytes) { return decode_seal(map, kSender, 21, bytes).has_value(); });

  Seal foreseen = seal;
  foreseen.verdicts_checksum = 0;
  stored.erase(stored.begin(), stored.begin() + Seal::kForeseenBytes);
  EXPECT_EQ(complete_seal(map, kSender, foreseen, stored), seal);
  expect_every_bit_checked(
      stored, [&](const Buffer& bytes) { return complete_seal(map, kSender, foreseen, bytes).has_value(); });
  foreseen.parcel.number += OfficeMap::kWindow;
  EXPECT_FALSE(complete_seal(map, kSender, foreseen, stored));

  write_cursor(batch, map, kSender, {kLife, 22});
  expect_every_bit_checked(
      written(), [&](const Buffer& bytes) { return decode_cursor(map, kSender, bytes).has_value(); });
}

TEST_P(MailboxFormat, EveryBitOfAJournalIsChecked) {
  const PassJournal journal{{{8, low_bits(51), low_bits(kEpochBits), true}, {1, 2, 3, false}},
                            {{kSender, {.parcel = {kLife, 4, 5}}}}};
  journal.write(batch, map);
  Buffer stored = written();
  stored.resize(PassJournal::claimed_bytes(stored));
  EXPECT_EQ(PassJournal::decode(map, stored).value().tails, journal.tails);
  expect_every_bit_checked(stored,
                           [&](const Buffer& bytes) { return PassJournal::decode(map, bytes).has_value(); });
  for (int trial = 0; trial < 20'000; ++trial) {
    Buffer spoiled = stored;
    mutate(spoiled);
    spoiled.resize(chance.one_in(2) ? spoiled.size() : chance.below(spoiled.size()));
    ASSERT_EQ(PassJournal::decode(map, spoiled).has_value(), spoiled == stored);
  }
}

TEST_P(MailboxFormat, VerdictsOfAnySizeComeBackAndStayInTheirPlace) {
  std::array<int, 2> forms{};
  for (int trial = 0; trial < 20'000; ++trial) {
    std::vector<RunVerdict> verdicts(1 + chance.below(4)), found(verdicts.size());
    for (RunVerdict& verdict : verdicts) {
      verdict = {static_cast<RunVerdict::Kind>(chance.one_in(2) ? 0 : chance.below(RunVerdict::in_doubt)),
                 number_within(60), number_within(kEpochBits), chance.one_in(4)};
    }
    Buffer stored;
    const Seal seal = write_verdicts(batch, map, verdict_ring(map, limits, kSender),
                                     {.runs = static_cast<std::uint16_t>(found.size())}, verdicts, stored);
    batch.clear();
    const std::size_t size = stored.size(), place = found.size() * RunVerdict::kBytes;
    ASSERT_LE(size, place);
    ++forms.at(size == place ? 1 : 0);
    ASSERT_FALSE(decode_verdicts(seal, std::span(stored).first(chance.below(size)), found));
    while (stored.size() < place) stored.push_back(static_cast<std::byte>(chance.next()));
    ASSERT_EQ(decode_verdicts(seal, stored, found), size);
    ASSERT_EQ(found, verdicts);
  }
  EXPECT_GT(std::ranges::min(forms), 100);
}

TEST_P(MailboxFormat, AJournalOfAnyNumbersComesBackAndStaysInItsPlace) {
  std::array<int, 2> forms{};
  for (int trial = 0; trial < 20'000; ++trial) {
    PassJournal journal{std::vector<RecordUpdate>(1 + chance.below(4)),
                        std::vector<JournalSeal>(chance.below(3))};
    for (RecordUpdate& tail : journal.tails) {
      tail = {static_cast<DomainIndex>(1 + chance.below(8)), number_within(Cargo::kValueBits),
              number_within(kEpochBits), chance.one_in(4)};
    }
    for (auto& [sender, seal] : journal.seals) {
      sender = chance.below(2);
      seal = load_plain<Seal>(plain_bytes(Bits{chance.next(), chance.next(), chance.next()}));
    }
    journal.write(batch, map);
    const Buffer stored = written();
    const std::size_t place = PassJournal::bytes_for(journal.tails.size(), journal.seals.size());
    ASSERT_LE(stored.size(), map.padded(place));
    ++forms.at(PassJournal::claimed_bytes(stored) == place ? 1 : 0);
    const PassJournal found = PassJournal::decode(map, stored).value();
    ASSERT_EQ(found.tails, journal.tails);
    ASSERT_TRUE(
        std::ranges::equal(std::as_bytes(std::span(found.seals)), std::as_bytes(std::span(journal.seals))));
  }
  EXPECT_GT(std::ranges::min(forms), 100);
}

TEST_P(MailboxFormat, AUsualRunTakesThreeBytesOfVerdictAndItsColumnFourOfJournal) {
  constexpr Position kPosition = 1'000'000;
  constexpr std::uint16_t kRuns = 60;
  const Epoch epoch = low_bits(kEpochBits);
  Buffer stored;
  write_verdicts(batch, map, verdict_ring(map, limits, kSender), {.runs = kRuns},
                 std::vector(kRuns, RunVerdict{RunVerdict::committed, kPosition, epoch}), stored);
  batch.clear();
  EXPECT_LE(stored.size(), 3 * kRuns + 8);
  PassJournal{std::vector(kRuns, RecordUpdate{8, kPosition, epoch}), {}}.write(batch, map);
  EXPECT_LE(PassJournal::claimed_bytes(written()), PassJournal::bytes_for(0, 0) + 4 * kRuns + 8);
}

TEST_P(MailboxFormat, AJournalThatNamesWhatTheOfficeDoesNotHaveIsNone) {
  for (const PassJournal& journal :
       {PassJournal{{{0}}, {}}, PassJournal{{{9}}, {}}, PassJournal{{}, {{2, {}}}}}) {
    journal.write(batch, map);
    EXPECT_FALSE(PassJournal::decode(map, written()));
  }
}

TEST_P(MailboxFormat, AParcelOfGarbageUnderAGoodChecksumIsRefusedOrCanBeWalked) {
  int accepted = 0, refused = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    write_a_parcel();
    Buffer bytes = written();
    bytes.resize(load_plain<ParcelCover>(bytes).bytes);
    mutate(bytes);
    std::ranges::copy(plain_bytes(parcel_checksum(map, kSender, bytes)), bytes.begin());
    const auto parcel = SoundParcel::check(map, limits, kSender, bytes);
    ++(parcel ? accepted : refused);
    if (!parcel) continue;
    std::size_t runs = 0, size = sizeof(ParcelCover);
    parcel->for_each_run([&](const RunHeader& run, PackedRows rows) {
      ++runs;
      size += run.stored_bytes() + (run.unknown != 0 ? rows.size() : 0);
      if (run.unknown == 0) for_each_row(rows, [&](Bytes row) { size += sizeof(RowSize) + row.size(); });
    });
    ASSERT_EQ(runs, parcel->cover().runs);
    ASSERT_EQ(size, bytes.size());
    ASSERT_LT(parcel->cover().first_verdict, limits.verdicts);
  }
  EXPECT_GT(std::min(accepted, refused), 1000);
}

// A late copy of an old write can put any whole parcel where the head says that another is.
TEST_P(MailboxFormat, AParcelOutOfItsTurnIsLeftUntilThoseBeforeItHaveCome) {
  Buffer cursors;
  for (Seat sender = 0; sender < map.seats(); ++sender) {
    write_cursor(batch, map, sender, {});
    std::ranges::copy(written(), std::back_inserter(cursors));
  }
  OfficeInbox inbox(map, cursors);
  OfficeOutbox outbox(map, kSender, kLife, 0, costs);
  std::array<Buffer, 2> parcels;
  for (Buffer& parcel : parcels) {
    outbox.begin_run({});
    outbox.cut({});
    outbox.add_writes(batch);
    parcel = written();
  }
  const auto show = [&](Buffer ring, const Buffer& second, std::uint8_t resends) {
    std::ranges::copy(second, std::back_inserter(ring));
    Buffer heads(map.head(map.seats()) - map.head(0));
    RingHead{kLife, 0, static_cast<std::uint32_t>(ring.size()), resends}.store(
        map, kSender, std::span(heads).subspan(map.head_stride()));
    inbox.see_heads(heads);
    std::vector<RingFetch> fetches;
    inbox.add_fetches(batch, fetches);
    inbox.see_fetch(fetches.at(0), ring, [](const SoundParcel&) {});
  };
  show(parcels[1], parcels[1], 0);
  EXPECT_FALSE(inbox.next(kSender, 0));
  show(parcels[0], parcels[1], 1);
  for (ParcelNumber number = 0; number < parcels.size(); ++number) {
    ASSERT_EQ(inbox.next(kSender, 0).value().cover().number, number);
    inbox.pass(kSender);
  }
  show(parcels[0], parcels[1], 2);
  EXPECT_FALSE(inbox.has_parcels());
}

TEST_P(MailboxFormat, AnOutboxRefusesMoreThanItHasRoomFor) {
  OfficeOutbox outbox(map, kSender, kLife, 0, costs);
  while (outbox.room() > 0) {
    outbox.begin_run({});
    outbox.cut({});
  }
  EXPECT_EQ(outbox.undecided(), OfficeMap::kWindow);
  EXPECT_THROW(outbox.begin_run({}), Error);
  std::uint32_t polls = 0;
  while (outbox.add_poll(batch, {})) ++polls;
  EXPECT_EQ(polls, OfficeOutbox::kMostPolls);

  OfficeOutbox overfull(map, kSender, kLife, 0, costs);
  overfull.begin_run({});
  overfull.add_row(Buffer(map.ring_bytes()));
  EXPECT_THROW(overfull.cut({}), Error);
}

TEST_P(MailboxFormat, OnlyANewServerMakesASenderRepeatAFullRing) {
  const OfficeMap large(layout, {.start = 8 << 20, .ring_bytes = 1 << 20, .offices = 1}, costs);
  OfficeOutbox outbox(large, kSender, kLife, 0, costs);
  while (outbox.room() > 0) {
    outbox.begin_run({});
    outbox.add_row(Buffer(10'000));
    outbox.cut({});
  }
  const auto parcels_written = [&](Time now, std::uint64_t server_term) {
    batch.clear();
    outbox.resend_if_due(now, server_term, {});
    outbox.add_writes(batch);
    return std::ranges::count_if(batch.items(), [](const auto& item) { return item.size > 10'000; });
  };
  const Time later{std::chrono::seconds(1)};
  EXPECT_EQ(parcels_written({}, 1), OfficeMap::kWindow);
  EXPECT_EQ(parcels_written(later, 1), 1);
  EXPECT_EQ(parcels_written(later, 1), 0);
  EXPECT_EQ(parcels_written(later, 2), OfficeMap::kWindow);
}

TEST_P(MailboxFormat, ABeatingStewardGetsParcelsAgainOnlyForAHole) {
  const OfficeMap large(layout, {.start = 8 << 20, .ring_bytes = 1 << 20, .offices = 1}, costs);
  OfficeOutbox outbox(large, kSender, kLife, 0, costs);
  for (int parcel = 0; parcel < 3; ++parcel) {
    outbox.begin_run({});
    outbox.add_row(Buffer(10'000));
    outbox.cut({});
  }
  const auto writes_at = [&](int milliseconds, RingReport report) {
    batch.clear();
    outbox.resend_if_due(Time{std::chrono::milliseconds(milliseconds)}, 1, {}, report);
    outbox.add_writes(batch);
    return batch.items().size();
  };
  constexpr std::size_t kTheHead = 1, kAll = 4;
  EXPECT_EQ(writes_at(0, RingReport::none), kAll);
  EXPECT_EQ(writes_at(400, RingReport::whole_in_a_crowd), 0U);
  EXPECT_EQ(writes_at(400, RingReport::whole), kTheHead);
  EXPECT_EQ(writes_at(600, RingReport::hole), kAll);
}

TEST_P(MailboxFormat, ASenderKeepsToItsCreditButCanAlwaysSendTheLargestRun) {
  const OfficeMap large(layout, {.start = 8 << 20, .ring_bytes = 1 << 20, .offices = 1}, costs);
  OfficeOutbox outbox(large, kSender, kLife, 0, costs);
  outbox.set_credit(1);
  EXPECT_EQ(outbox.room(), outbox.largest_run());
  outbox.set_credit(100'000);
  int rows = 0;
  for (; outbox.room() > 30'000; ++rows) {
    outbox.begin_run({});
    outbox.add_row(Buffer(30'000));
    outbox.cut({});
  }
  EXPECT_EQ(rows, 3);
}

TEST(SenderCursor, GoesOnWhenTheNumbersWrap) {
  const SenderCursor cursor{16, 2};
  EXPECT_TRUE(cursor.has_passed(16, ~ParcelNumber{0}));
  EXPECT_FALSE(cursor.has_passed(16, 2));
  EXPECT_TRUE(cursor.is_at(32, 0));
  EXPECT_FALSE(cursor.is_at(32, 2));
}

}  // namespace
}  // namespace fablock::detail
