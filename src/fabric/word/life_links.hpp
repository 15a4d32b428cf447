// The links of one life, or of one attachment with no seat. A refusal on any of them ends them all, since
// later writes may rest on the refused one. An observer writes nothing, and so may ask again. Each link
// connects at its first use. Thread-safe.
#pragma once

#include "fabric/word/stripe_link.hpp"
#include "platform/fork.hpp"

namespace fablock::detail::word {

class LifeLinks {
 public:
  // `revoked` is the newest life of the seat that the pool knows to be revoked. It is null without a seat.
  LifeLinks(Remote& remote, const Attach& attach, const std::atomic<Life>* revoked);
  ~LifeLinks();

  const Attach& attach() const { return attach_; }
  StripeLink& main(std::uint32_t stripe) const { return *links_[stripe]; }
  // For heartbeats. A server takes its requests first.
  StripeLink& urgent(std::uint32_t stripe) const { return *links_[stripes_ + stripe]; }
  StripeLink& side(std::uint32_t stripe) const { return *links_[2 * stripes_ + stripe]; }
  // For relaxed batches, whose answers must not wait behind a write's.
  StripeLink& relaxed(std::uint32_t stripe) const { return *links_[3 * stripes_ + stripe]; }
  std::span<const std::unique_ptr<StripeLink>> all() const { return links_; }

  bool ended() const { return ended_; }
  // The same, but it first ends the life if the pool knows of its revocation.
  bool check_ended() {
    if (revoked_ != nullptr && *revoked_ >= attach_.life && !ended_) end_as_revoked();
    return ended_;
  }
  // Only once it has ended.
  const Error& cause() const { return *cause_; }
  // To a peer, whatever ends a link is the end of its life.
  Error failure() const {
    return {attach_.role == Role::peer ? Errc::revoked : cause_->code(), cause_->what()};
  }
  void end(const Error& cause);
  void close() { end({Errc::revoked, "the attachment was closed"}); }

  void require_own_process() const {
    if (maker_.forked()) fail(Errc::forked, "this attachment belongs to the parent process");
  }
  void require_writer() const {
    if (attach_.role == Role::observer) fail(Errc::invalid_argument, "an observer cannot store");
  }

 private:
  void end_as_revoked();

  const Maker maker_;
  const Attach attach_;
  const std::uint32_t stripes_;
  const std::atomic<Life>* const revoked_;

  std::mutex mutex_;
  std::optional<Error> cause_;  // Fixed once `ended_` is set.
  std::atomic<bool> ended_{false};
  std::vector<std::unique_ptr<StripeLink>> links_;
};

}  // namespace fablock::detail::word
