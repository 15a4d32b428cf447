#include "sim/device.hpp"

#include "platform/fail.hpp"

namespace fablock::sim {

using detail::Hazard;
using detail::Revocation;
using detail::WordMask;

Device::Device(Core& core, const detail::PoolSpec& spec)
    : core_(core),
      spec_(spec),
      memory_(spec, core.chance.next(), core.options.servers || core.options.for_servers),
      revocations_(spec.seat_limit()),
      latest_requests_(spec.seat_limit()) {}

HostCache& Device::cache_of(std::uint32_t host, std::uint32_t process) {
  return caches_.try_emplace(core_.options.shared_caches ? host : process, core_.options.cache_lines)
      .first->second;
}

Attachment& Device::attach(std::uint32_t process, HostCache& host, Seat seat, Life life) {
  const bool revoked = seat != detail::kNoSeat && revocation(seat).life >= life;
  attachments_.push_back({attachments_.size() + 1, process, seat, life, &host, revoked});
  return attachments_.back();
}

void Device::write(detail::CacheUser writer, Address line, WordMask words, const Line& from) {
  const Attachment& attachment = attachments_[writer - 1];
  if (attachment.revoked) {
    ++core_.hazards[static_cast<std::size_t>(Hazard::refused_write)];
    return;
  }
  if (detail::is_office_seat(attachment.seat) &&
      line / spec_.stripe_bytes != detail::stripe_of_office_seat(attachment.seat))
    throw std::logic_error("a steward wrote outside its stripe");
  memory_.write(line, from, words);
  if (core_.timeline.enabled()) {
    core_.timeline.add(attachment.process, words == detail::kAllWords ? "wrote" : "wrote part of", line,
                       memory_.read(line));
  }
  core_.on_landing({attachment.seat, attachment.life, line});
}

void Device::land(Seat seat, Life life, Address address, std::span<const std::byte> bytes) {
  if (seat != detail::kNoSeat && revocation(seat).life >= life) {
    throw std::logic_error(
        detail::text("promise 1: a write of seat ", seat, " life ", life, " landed after its revocation"));
  }
  const Address end = address + bytes.size();
  for (Address line = address - address % kLineBytes; line < end; line += kLineBytes) {
    const Address begin = std::max(line, address);
    memory_.store(begin, bytes.subspan(begin - address, std::min(line + kLineBytes, end) - begin));
    if (core_.timeline.enabled()) {
      core_.timeline.add(Timeline::kNoProcess, "wrote", line, memory_.read(line));
    }
    core_.on_landing({seat, life, line});
  }
}

Time Device::revoke(Seat seat, const Revocation& revocation) {
  auto& [life, complete_at] = latest_requests_.at(seat);
  if (revocation.life <= life) return complete_at;
  life = revocation.life;
  complete_at =
      core_.scheduler.now() + core_.chance.between(Duration::zero(), core_.options.longest_revocation);
  core_.scheduler.start("pool", complete_at,
                        [this, seat, revocation] { complete_revocation(seat, revocation); });
  return complete_at;
}

void Device::crash(std::uint32_t process, Fate fate) {
  if (fate == Fate::any && core_.chance.one_in(2)) return;  // They linger until the revocation.
  for (const Attachment& attachment : attachments_) {
    if (attachment.process == process) empty_cache(attachment, fate);
  }
}

void Device::cut_links(std::uint32_t process) {
  for (Attachment& attachment : attachments_) {
    if (attachment.process == process && attachment.seat != detail::kNoSeat) attachment.cut = true;
  }
}

void Device::lose_power(std::uint32_t host) {
  if (const auto found = caches_.find(host); found != caches_.end()) found->second.shared_lines.clear();
}

void Device::complete_revocation(Seat seat, const Revocation& revocation) {
  if (revocation.life <= revocations_[seat].life) return;
  for (Attachment& attachment : attachments_) {
    if (attachment.seat != seat || attachment.life > revocation.life) continue;
    empty_cache(attachment, Fate::any);
    attachment.revoked = true;
  }
  revocations_[seat] = {revocation.life, revocation.by_peer(), revocation.cause};
  if (core_.timeline.enabled()) {
    core_.timeline.add(Timeline::kNoProcess, detail::text("REVOKED seat ", seat, " life ", revocation.life));
  }
  (detail::is_office_seat(seat) ? core_.on_steward_revoked : core_.on_revoked)(seat, revocation);
}

void Device::empty_cache(const Attachment& attachment, Fate fate) {
  if (attachment.revoked || attachment.host == nullptr) return;
  for (detail::CachedLine& cached : attachment.host->cache.lines()) {
    if (cached.writer != attachment.user || cached.dirty == 0) continue;
    const bool kept =
        !core_.options.lose_shared_lines && attachment.host->shared_lines.contains(cached.address);
    const auto words = static_cast<WordMask>(words_that_land(kept ? Fate::landed : fate) & cached.dirty);
    if (words != 0) write(attachment.user, cached.address, words, cached.words);
    cached = {};
  }
}

WordMask Device::words_that_land(Fate fate) {
  constexpr std::array kFates{Fate::lost, Fate::landed, Fate::torn};
  if (fate == Fate::any) fate = kFates.at(core_.chance.below(kFates.size()));
  if (fate == Fate::torn) return static_cast<WordMask>(1 + core_.chance.below(detail::kAllWords - 1));
  return fate == Fate::landed ? detail::kAllWords : 0;
}

}  // namespace fablock::sim
