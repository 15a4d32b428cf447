// What a seat says of a job, and which of it proves that the job has ended.
#include "fabric/job_line.hpp"

#include <gtest/gtest.h>

#include <random>

#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "membership/seats.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"
#include "region/layout.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using namespace detail;

constexpr std::uint64_t kTable = 77;
constexpr Life kLife = 32;
constexpr JobRecord kRecord{{5, 1}, 1, 900, 11, 13, true};

class JobLines : public testing::Test {
 protected:
  Line stored() {
    fabric_->complete();
    return read_line(*fabric_, line_.address());
  }

  const TemporaryRegion region_;
  const std::shared_ptr<Pool> pool_ = open_pool(region_.path(), {});
  const std::unique_ptr<Fabric> fabric_ = pool_->administer();
  const JobLine line_{kTable, 1, kLife};
};

TEST(JobLine, IsTheSeatsClaim) {
  for (const Seat seat : {0, 1, 1023})
    EXPECT_EQ(JobLine(kTable, seat, kLife).address(), Layout::seat(seat).claim());
}

TEST(JobLine, GarbageSaysNothing) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 10'000; ++round) {
    Line line{};
    for (std::uint64_t& word : line) word = random() % 2 * random();
    const JobNews news = JobLine(kTable, 1, kLife).decode(line);
    ASSERT_FALSE(news.record || news.doubt || news.evicted);
  }
}

TEST_F(JobLines, EachWriterKeepsWhatTheOthersWrote) {
  line_.post_record(*fabric_, kRecord);
  stored();
  line_.post_eviction(*fabric_);
  stored();
  line_.post_doubt(*fabric_, JobFate::out_of_reach);
  const JobNews news = line_.decode(stored());
  EXPECT_EQ(news.record, kRecord);
  EXPECT_EQ(news.doubt, JobFate::out_of_reach);
  EXPECT_TRUE(news.evicted);

  const JobNews of_the_next_life = JobLine(kTable, 1, kLife + 16).decode(stored());
  EXPECT_FALSE(of_the_next_life.record || of_the_next_life.doubt || of_the_next_life.evicted);
  line_.post_end(*fabric_);
  EXPECT_FALSE(line_.decode(stored()).record);
}

TEST_F(JobLines, ALateClaimDoesNotHideThatThereWasARecord) {
  const Layout layout = read_layout(*fabric_, pool_->spec());
  const JobLine line(layout.salt(), 1, kLife);
  const auto after_a_claim = [&] {
    fabric_->complete();
    write_word(*fabric_, line.address(), 1);
    return line.read(*fabric_);
  };
  write_occupant(*fabric_, layout, 1, {kLife, {7, 8}, "host", 9});
  EXPECT_FALSE(after_a_claim().record);
  line.post_record(*fabric_, kRecord);
  const JobNews wiped = after_a_claim();
  EXPECT_TRUE(wiped.record && wiped.damaged);
  EXPECT_FALSE(JobLine(layout.salt(), 1, kLife + kLifeStep).read(*fabric_).record);
  EXPECT_TRUE(read_occupants(*fabric_, layout, every_seat(layout)).at(1));
  line.post_end(*fabric_);
  fabric_->complete();
  EXPECT_FALSE(line.read(*fabric_).record);
}

TEST_F(JobLines, NoFlippedBitHidesOrChangesARecord) {
  line_.post_record(*fabric_, kRecord);
  const Line sound = stored();
  for (unsigned bit = 0; bit < kLineBytes * 8; ++bit) {
    Line line = sound;
    line[bit / 64] ^= std::uint64_t{1} << bit % 64;
    const JobNews news = line_.decode(line);
    ASSERT_EQ(news.record, news.damaged ? JobRecord{} : kRecord) << bit;
  }
}

// No process has its mark.
JobName job_of(std::uint64_t kernel) {
  return JobName::of_keeper(system_platform().random(), {kernel, 1}, 0);
}

TEST(JobProofs, AnEmptySearchIsNone) {
  const JobName job = job_of(system_platform().process().kernel);
  EXPECT_EQ(end_job(job, JobRecord::of({}, 1, 0)), JobFate::unproven);
  EXPECT_EQ(end_job(job, JobRecord{}), JobFate::unproven);
  EXPECT_EQ(end_job(job, JobRecord::of(Cgroup::of_this_process().id(), 1, 0)), JobFate::unproven);
}

// It may be a clone's.
TEST(JobProofs, AnotherBootIsNone) {
  JobRecord record = JobRecord::of({}, 1, 0);
  record.boot += 2;
  EXPECT_EQ(end_job(job_of(1), record), JobFate::unproven);
}

// A container has started again, with the old one's namespace number.
TEST(JobProofs, AnotherFirstProcessIsOne) {
  JobRecord record = JobRecord::of({}, 1, 0);
  if (record.init_started++ == 0) GTEST_SKIP() << "needs to see the first process";
  EXPECT_EQ(end_job(job_of(system_platform().process().kernel), record), JobFate::gone);
}

}  // namespace
}  // namespace fablock::test
