// How many packets a trunk makes of its lanes' bytes, and how long those wait. No real time passes.
#include "server/io/packet_schedule.hpp"

#include <gtest/gtest.h>

#include <array>

namespace fablock::test {
namespace {

using namespace std::chrono_literals;

class TrunksPackets : public testing::Test {
 protected:
  using Schedule = detail::server::PacketSchedule;

  void wait(detail::Duration time) {
    if (has_bytes_ && schedule_.due() <= now_ + time) {
      schedule_.note_packet(std::max(now_, schedule_.due()));
      has_bytes_ = false;
      ++packets_;
    }
    now_ += time;
  }
  void request(std::size_t lane) {
    schedule_.note_request(lanes_[lane], lanes_, std::identity(), now_);
    has_bytes_ = true;
  }
  // So many lanes speak, soon after one another. It gives the number of packets.
  unsigned tick(std::size_t speakers) {
    packets_ = 0;
    for (std::size_t lane = 0; lane < speakers; ++lane) request(lane), wait(100us);
    wait(15ms);
    return packets_;
  }
  bool leaves_at_once() const { return schedule_.due() <= now_; }

  Schedule schedule_;
  std::array<Schedule::Speaker, 8> lanes_;
  detail::Time now_{};
  bool has_bytes_ = false;
  unsigned packets_ = 0;
};

TEST_F(TrunksPackets, AreOneForEachTickOfPeersThatSpeakTogether) {
  EXPECT_EQ(tick(8), 2);
  tick(8);
  for (int ticks = 0; ticks < 20; ++ticks) EXPECT_EQ(tick(8), 1);
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) request(lane);
  EXPECT_TRUE(leaves_at_once());
}

TEST_F(TrunksPackets, AwaitASilentPeerOnlyForAMomentAndSoonForgetIt) {
  for (int ticks = 0; ticks < 5; ++ticks) tick(8);
  for (std::size_t lane = 0; lane < 7; ++lane) request(lane);
  EXPECT_EQ(schedule_.due(), now_ + 7 * Schedule::kForEachLane);
  for (int ticks = 0; ticks < 6; ++ticks) wait(4ms), tick(7);
  for (std::size_t lane = 0; lane < 7; ++lane) request(lane);
  EXPECT_TRUE(leaves_at_once());
}

TEST_F(TrunksPackets, LeaveAtOnceUnderALightLoadEvenSoonAfterAHeavyOne) {
  for (int ticks = 0; ticks < 50; ++ticks) tick(8);
  for (std::size_t turn = 0; turn < 100; ++turn) {
    request(turn % lanes_.size());
    EXPECT_TRUE(turn < 5 || leaves_at_once()) << turn;
    wait(8ms);
  }
}

TEST_F(TrunksPackets, CarryAServersAnswersTogetherUnlessOneIsLate) {
  for (Schedule::Speaker& lane : lanes_) schedule_.note_question(lane, 2000, now_);
  for (Schedule::Speaker& lane : lanes_) {
    EXPECT_EQ(schedule_.due(), now_ + Schedule::kLongestForAnswers);
    schedule_.note_answer(lane);
  }
  EXPECT_TRUE(leaves_at_once());
}

TEST_F(TrunksPackets, AreHeldUpOnlyOnceByALaneThatGetsNoAnswer) {
  schedule_.note_question(lanes_[0], 50, now_);
  has_bytes_ = true;
  wait(Schedule::kLongestForAnswers);
  schedule_.note_question(lanes_[1], 50, now_);
  schedule_.note_answer(lanes_[1]);
  EXPECT_TRUE(leaves_at_once());
}

TEST_F(TrunksPackets, DoNotKeepCreditFromALongRequest) {
  for (int piece = 0; piece < 2; ++piece)
    schedule_.note_question(lanes_[0], Schedule::kLongQuestionBytes / 2, now_);
  EXPECT_TRUE(leaves_at_once());
}

}  // namespace
}  // namespace fablock::test
