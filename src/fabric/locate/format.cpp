// Making a pool, and ending the lives of the one that it replaces.
#include "fabric/direct/direct_pool.hpp"
#include "fabric/file/claimed_byte.hpp"
#include "fabric/file/create.hpp"
#include "fabric/life_step.hpp"
#include "fabric/locate.hpp"
#include "fabric/locate/back_end.hpp"
#include "fabric/mapped/control.hpp"
#include "fabric/word/client.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::seconds kDevicePatience{60};  // A fence command may have to run.
constexpr std::chrono::seconds kFilePatience{1};

class Overwritten final : public OldPool {
 public:
  Overwritten(std::shared_ptr<FilePool> pool, std::function<void(Pool&)> revoked)
      : pool_(std::move(pool)), revoked_(std::move(revoked)) {
    pool_->file().begin_writing();
    pool_->file().stop_looking();
  }

  void empty() override {
    revoke([&](Seat seat) { return pool_->last_attached(seat); });
  }
  void retire() override {
    revoke([](Seat /*seat*/) { return kRetiredLife; });
  }

  // Where the lives of a pool in the same memory start, so that no late revocation can name one of them. The
  // numbers go round before they run short.
  Life past_every_life() const {
    Life highest = 0;
    for (Seat seat = 0; seat < pool_->spec().seats; ++seat) {
      const Life revoked = pool_->revoked_through(seat);
      highest = std::max({highest, pool_->last_attached(seat), revoked == kRetiredLife ? 0 : revoked});
    }
    return past_lost_lives(highest % (Life{1} << 31) / kLifeStep * kLifeStep).life;
  }

 private:
  void revoke(const std::function<Life(Seat)>& last_life) {
    std::vector<std::pair<Seat, Life>> lives;
    for (Seat seat = 0; seat < pool_->spec().seat_limit(); ++seat) {
      if (pool_->spec().has_seats(seat) && !pool_->lacks(seat)) lives.emplace_back(seat, last_life(seat));
    }
    std::string obstacle;
    const auto all_revoked = [&] {
      obstacle.clear();
      for (const auto& [seat, life] : lives) {
        pool_->revoke(seat, {life, kNoSeat, Cause::reformatted});
        if (obstacle.empty()) obstacle = pool_->revocation_obstacle(seat);
      }
      return obstacle.empty();
    };
    const Medium& medium = pool_->file().medium();
    const bool complete = try_for(medium.is_device() ? kDevicePatience : kFilePatience, all_revoked);
    // A file goes even so.
    if ((complete || !medium.is_device()) && !is_copy(medium)) revoked_(*pool_);
    if (!complete) fail(Errc::already_exists, "cannot revoke a peer of ", medium.path(), ": ", obstacle);
  }

  const std::shared_ptr<FilePool> pool_;
  const std::function<void(Pool&)> revoked_;
};

std::unique_ptr<Overwritten> open_old(Medium medium, const Label& label,
                                      const std::function<void(Pool&)>& revoked) {
  if (label.version == 1 && !medium.is_device()) {
    const Format1LockedOut nobody_has_it(medium, label.version);
    return nullptr;
  }
  auto old = attempt([&] {
    std::shared_ptr<FilePool> pool = pool_in(std::move(medium), label, {});
    pool->require_sound_revocations();
    return std::make_unique<Overwritten>(std::move(pool), revoked);
  });
  // No peer can work with a control plane that is damaged.
  if (old.is(Errc::bad_region) || old.is(Errc::corrupt)) return nullptr;
  return *std::move(old);
}

}  // namespace

void create_pool(const std::string& region, const PoolSpec& spec, bool overwrite,
                 const std::function<void(Pool&)>& fill, const std::vector<std::string>& hosts,
                 const std::function<void()>& look, const std::function<void(Pool&)>& revoked) {
  check_hosts(spec, hosts);
  if (word::is_remote(region)) {
    look();
    return word::create_pool(region, spec, overwrite, fill);
  }
  std::optional<Life> old_lives;
  const auto format_and_fill = [&](Medium medium, const Label& label) {
    const PoolFile file(Medium(medium.path()), label);
    if (spec.backend == Backend::direct) {
      HostBoard::format(file, hosts);
      if (old_lives) HostBoard(file, {}).reset({*old_lives, kNoSeat, Cause::reformatted});
    } else {
      ControlPlane(file).add_checks();
      add_checks_to(office_controls(file));
    }
    fill(*pool_in(std::move(medium), label, {}));
  };
  const auto open = [&](Medium medium, const Label& label) {
    const bool in_place = medium.is_device();
    std::unique_ptr<Overwritten> old = open_old(std::move(medium), label, revoked);
    if (old && in_place) old_lives = old->past_every_life();
    return old;
  };
  create_medium(region, spec, overwrite, {look, open, format_and_fill});
}

bool has_had_a_table(const std::string& region) {
  if (word::is_remote(region)) return true;
  if (std::error_code unknown; !std::filesystem::exists(region, unknown)) return false;
  const Medium medium(region);
  refuse_served(medium);
  const Result<Label> label = attempt([&] { return read_label(medium); });
  // Only a device is formatted over in place.
  return label ? label->ready || medium.is_device() : has_damaged_label(medium);
}

bool is_half_formatted(const std::string& region) {
  const auto unready = [&] {
    const Result<Label> label = attempt([&] { return read_label(Medium(region)); });
    return label && !label->ready;
  };
  if (word::is_remote(region) || !unready()) return false;
  const Medium medium(region);
  const ByteLock no_format_under_way(medium, kFormatLockByte, ByteLock::Mode::shared);
  return unready();
}

}  // namespace fablock::detail
