// Checks that each stripe's reads and writes are linearizable, by listening at the clients' sockets.
//
// The order is that of the committed log, on which all mirrors must agree. A write that was acknowledged must
// be in it once. Each read must fit it at some point after all that any client had been answered when the
// read was sent, and after the earlier accesses of its own run and stream. A pinned read has only one point.
#pragma once

#include <deque>
#include <map>

#include "server/core/commands.hpp"
#include "sim/memory.hpp"
#include "wire/framing.hpp"

namespace fablock::sim {

class History {
 public:
  using View = detail::word::View;
  using Index = detail::server::Index;

  // What passes through one client's socket.
  class Tap {
   public:
    explicit Tap(History& history) : history_(history) {}

    void sent(View bytes);
    void received(View bytes);

   private:
    struct Asked {
      detail::word::Bytes request;
      Index answered_before;
    };

    History& history_;
    detail::word::Framing requests_{detail::word::Side::server, {}}, replies_{detail::word::Side::client, {}};
    detail::word::Attach attach_;
    std::deque<Asked> asked_;
  };

  explicit History(std::uint32_t stripes) : stripes_(stripes) {}

  std::function<void(std::string_view)> on_violation = [](std::string_view what) {
    throw std::runtime_error(std::string(what));
  };

  // Any mirror has applied it, perhaps not as the first.
  void note_entry(std::uint32_t stripe, const detail::server::Entry& entry);
  // These two follow the first note of an entry. `memory` has the access already.
  void note_run(std::uint32_t stripe, const detail::server::RunCommand& run);
  void note_write(const detail::word::Access& access, Memory& memory);

  std::uint64_t words_checked() const { return words_checked_; }

 private:
  using Moment = std::uint64_t;  // Counts committed writes and discards.

  struct Version {
    Moment from;
    std::uint64_t value;
  };
  struct Committed {
    detail::server::Position position;
    std::uint64_t sum;
    Moment end;
  };
  struct Run {
    Moment begin, end;
  };
  struct Stripe {
    std::map<Index, Committed> log;
    Index answered = 0;
  };

  Moment end_of(std::uint32_t stripe, Index index) const;
  void judge(const detail::word::Attach& client, View request, Index answered_before, Index position,
             View answer);
  void judge_relaxed(std::uint32_t stripe, View accesses, Index position, View answer);
  // The first moment of the range at which each word had its bytes, or the range's start if that is unknown.
  Moment fit(Address address, View bytes, Moment first, Moment last);

  std::vector<Stripe> stripes_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Run> runs_;  // By stream and number.
  std::map<Address, std::vector<Version>> words_;
  Moment now_ = 0;
  Committed* open_entry_ = nullptr;
  Run* open_run_ = nullptr;
  std::uint64_t words_checked_ = 0;
};

}  // namespace fablock::sim
