#include "run/probe.hpp"

namespace fablock::bench {
namespace {

using detail::Address;

struct ThreadCount {
  std::uint64_t accesses = 0;
  std::uint64_t act_at = ~std::uint64_t{0};
};
thread_local constinit ThreadCount counted;
thread_local std::function<void()> action_due;

void count(std::size_t lines) {
  if (counted.accesses >= counted.act_at) {
    counted.act_at = ThreadCount{}.act_at;
    action_due();
  }
  counted.accesses += lines;
}

std::size_t lines_in(std::size_t bytes) { return (bytes + detail::kLineBytes - 1) / detail::kLineBytes; }

class ProbedFabric final : public detail::Fabric {
 public:
  explicit ProbedFabric(std::unique_ptr<Fabric> fabric) : fabric_(std::move(fabric)) {}

  void load(Address address, std::span<std::byte> into) override { fabric_->load(address, into); }
  void store(Address address, std::span<const std::byte> bytes) override { fabric_->store(address, bytes); }
  void flush(Address address, std::size_t size) override {
    count(lines_in(size));
    fabric_->flush(address, size);
  }
  void post_all(std::span<const detail::Post> posts) override {
    if (counted.act_at != ThreadCount{}.act_at)
      return Fabric::post_all(posts);  // A fault may come between two.
    for (const detail::Post& post : posts) count(lines_in(post.bytes.size()));
    fabric_->post_all(posts);
  }
  void reserve(Address address, std::size_t size) override { fabric_->reserve(address, size); }
  void invalidate(Address address, std::size_t size) override {
    count(lines_in(size));
    fabric_->invalidate(address, size);
  }
  void fence() override { fabric_->fence(); }
  void dispatch() override { fabric_->dispatch(); }
  void complete() override { fabric_->complete(); }
  detail::LateLine read_later(Address line) override {
    count(1);
    return fabric_->read_later(line);
  }
  void set_deadline(Time deadline) override { fabric_->set_deadline(deadline); }
  Time deadline() const override { return fabric_->deadline(); }
  detail::Stripes followed() override { return fabric_->followed(); }
  void follow(detail::Stripes stripes) override { fabric_->follow(stripes); }
  void secure(Address line) override { fabric_->secure(line); }
  void discard(Address address, std::uint64_t size) override {
    count(1);
    fabric_->discard(address, size);
  }
  void shut() override { fabric_->shut(); }
  std::string trouble() const override { return fabric_->trouble(); }
  bool heartbeat_unanswered() const override { return fabric_->heartbeat_unanswered(); }
  bool write_unanswered(std::uint32_t stripe) const override { return fabric_->write_unanswered(stripe); }
  void expedite() override { fabric_->expedite(); }
  std::shared_ptr<detail::BatchStream> own_stream(std::uint32_t stripe, detail::StreamKind kind) override {
    return fabric_->own_stream(stripe, kind);
  }

 private:
  std::unique_ptr<Fabric> fabric_;
};

}  // namespace

ProbedPool::ProbedPool(std::shared_ptr<detail::Pool> pool, Witness& witness)
    : pool_(std::move(pool)), witness_(witness), seats_(pool_->spec().seats) {
  std::vector<detail::Revocation> earlier(seats_.size());
  pool_->read_revocations(0, earlier);
  for (std::size_t seat = 0; seat < seats_.size(); ++seat) seats_[seat].revoked = earlier[seat].life;
}

std::uint64_t ProbedPool::accesses() { return counted.accesses; }

void ProbedPool::after_accesses(std::uint32_t count, std::function<void()> action) {
  action_due = std::move(action);
  counted.act_at = counted.accesses + count;
}

std::unique_ptr<detail::Fabric> ProbedPool::attach(detail::Seat seat, detail::Life life) {
  std::unique_ptr<detail::Fabric> fabric = pool_->attach(seat, life);
  return fabric ? std::make_unique<ProbedFabric>(std::move(fabric)) : nullptr;
}

void ProbedPool::note_request(detail::Seat seat, detail::Revocation revocation) {
  count(1);
  if (detail::is_office_seat(seat)) return;
  seats_[seat].asked_at = std::chrono::steady_clock::now();
  seats_[seat].asked = revocation.life;
}

void ProbedPool::revoke(detail::Seat seat, detail::Revocation revocation) {
  note_request(seat, revocation);
  pool_->revoke(seat, revocation);
}

void ProbedPool::post_revocation(detail::Seat seat, detail::Revocation revocation) {
  note_request(seat, revocation);
  pool_->post_revocation(seat, revocation);
}

// A revocation is dated from its revoker's last request, which errs on the side of a longer recovery.
void ProbedPool::read_revocations(detail::Seat first, std::span<detail::Revocation> into) {
  count(1);
  pool_->read_revocations(first, into);
  if (detail::is_office_seat(first)) return;
  for (detail::Seat seat = first; const detail::Revocation& revocation : into) {
    SeatView& view = seats_[seat];
    if (revocation.life > view.revoked) {
      view.revoked = revocation.life;
      const Time time =
          view.asked == revocation.life ? view.asked_at.load() : std::chrono::steady_clock::now();
      if (revocation.cause != detail::Cause::left) witness_.on_revoked(seat, revocation.life, time);
    }
    ++seat;
  }
}

}  // namespace fablock::bench
