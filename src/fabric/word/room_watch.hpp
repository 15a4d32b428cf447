// Asks each stripe now and then how much room it has, so that a peer knows of a full disk before it writes.
// Any thread may use it.
#pragma once

#include "fabric/word/stripe_link.hpp"

namespace fablock::detail::word {

// A request that changes nothing, and makes a link attach. Its answer is an allowance of pages.
inline Bytes greeting() { return message(Verb::read_revocations, Seat{0}, Seat{0}); }
// Whether no client has written to the stripe since it was first served. An earlier server does not say.
inline bool awaits_first_write(const LinkRequest& greeted) {
  const View answer = greeted.answer();
  return answer.size() > sizeof(std::uint32_t) && answer[sizeof(std::uint32_t)] != std::byte{0};
}

inline constexpr std::size_t kRoomPageBytes = 4096;

// By their numbers.
inline AddressRange pages_of(Address address, std::uint64_t size) {
  return {address / kRoomPageBytes, (address + size - 1) / kRoomPageBytes + 1};
}

// What a server says to Verb::room, in pages.
struct RoomAnswer {
  std::uint32_t allowance, offered, wanted;

  static RoomAnswer of(const LinkRequest& question) {
    return std::get<0>(Reader(question.answer()).take_last<RoomAnswer>());
  }
};

[[noreturn]] inline void fail_full(std::uint32_t stripe) {
  fail(Errc::no_space, "the server's disk is full: no space is left for another page of stripe ", stripe);
}

class RoomWatch {
 public:
  explicit RoomWatch(Remote& remote) : remote_(remote) {}

  // It waits for no answer. `links` has one for each stripe. `pause` counts from the last questions.
  void ask_if_due(std::span<const std::unique_ptr<StripeLink>> links, Duration pause);

 private:
  Remote& remote_;
  std::mutex mutex_;
  Time asked_at_ = Time::min();
  std::vector<RequestTicket> asked_;
};

}  // namespace fablock::detail::word
