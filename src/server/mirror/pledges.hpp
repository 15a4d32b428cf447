// How a mirror can start while another is away. It would need that one's report only because the two may have
// decided something by themselves. So it rules that out beforehand. spec/mirror.pml models these rules:
//
//   1. Pledge.   Exchange nothing but reports with the absent mirror. Then, while you are whole, tell the
//                third your term and the end of your log.
//   2. Hold.     The third holds the pledge once its own term and disk have reached those. It keeps it only
//   in
//                memory, and only for as long as it keeps its log.
//   3. Vouch.    Its reports say so, and one of them is then all that a start of the pledger needs, if its
//                disk is sound (incarnations.hpp says why). Every start is bound by the pledge too.
//   4. Withdraw. Deal with the absent mirror again only once the holder has said that it holds nothing.
//
// The price is that a pledger is of no use to a mirror that comes back while the holder is away. So it
// pledges only once that mirror's process has ended, or after a long silence.
#pragma once

#include <optional>

#include "server/mirror/messages.hpp"

namespace fablock::detail::server::mirror {

class Pledges {
 public:
  explicit Pledges(Number self) : self_(self) {}

  // Its own pledge. These give kNobody unless it is bound by one.
  Number holder() const { return holder_; }
  Number shunned() const { return holder_ == kNobody ? kNobody : third(self_, holder_); }
  void bind_to(Number holder);
  // Whether that is news.
  bool withdraw();

  // What it has to say to that mirror, if anything. `own` is empty unless it is whole and has its log.
  std::optional<Pledge> message_for(Number other, const std::optional<Progress>& own) const;
  // Whether that needs an answer.
  bool hear(Number other, const Pledge& pledge);

  // The others' pledges. Whether it has come to hold one.
  bool note_stored(const Progress& stored);
  // `moved` says that the start is at another address.
  void note_start(Number other, bool moved);
  void drop_held();
  void describe(Report& report) const;

 private:
  struct Exchange {
    std::uint64_t said = 0, heard = 0;  // The newest Pledge::number each way.
    std::optional<Progress> goal{};
    bool held = false;
  };

  Number self_;
  Number holder_ = kNobody;
  std::array<Exchange, kMirrors> with_{};
};

}  // namespace fablock::detail::server::mirror
