#include "fabric/direct/host_board.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "fabric/direct/seat_latch.hpp"
#include "fabric/processor.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

using HostName = std::array<char, kLineBytes>;  // Padded with zeros.
constexpr std::size_t kLineWords = std::tuple_size_v<Line>;

constexpr std::size_t kNameWords = sizeof(ProcessName) / sizeof(std::uint64_t);
using Name = std::array<std::uint64_t, kNameWords>;

std::uint64_t life_word(Life life) { return std::uint64_t{~life} << 32 | life; }

template <class T>
void publish(const T& item) {
  processor_flush(std::as_bytes(std::span(&item, 1)));
  processor_fence();
}

template <class T>
const T& refreshed(const T& item) {
  processor_invalidate(std::as_bytes(std::span(&item, 1)));
  processor_fence();
  return item;
}

}  // namespace

// Written once, by the format.
struct alignas(kLineBytes) HostBoard::Roll {
  struct Hosts {
    std::array<HostName, kMaxHosts> names;
    std::uint32_t count;
    std::uint32_t by_machine_name;  // The format named no hosts, so OpenOptions::host does not matter.
  } hosts;
  std::uint64_t checksum;
  Word pool_id;

  std::uint64_t sum() const { return hash(std::span(&hosts, 1), pool_id); }
};

struct alignas(kLineBytes) HostBoard::AttachmentLine {
  Word life;      // Below its complement. 0 while the process's name is changing.
  Word detached;  // A packed Revocation.
  std::array<Word, kNameWords> name;
  Word checksum;  // Of the name.

  void set_life(Life value) { life = life_word(value); }
  ProcessName process() const {
    Name words;
    std::ranges::copy(name, words.begin());
    return std::bit_cast<ProcessName>(words);
  }
  void set_process(const ProcessName& process) {
    std::ranges::copy(std::bit_cast<Name>(process), name.begin());
    checksum = hash(std::span(&process, 1));
  }
};

void check_hosts(const PoolSpec& spec, const std::vector<std::string>& hosts) {
  if (!hosts.empty() && spec.backend != Backend::direct) {
    fail(Errc::invalid_argument, "only the direct back end gives seats to hosts");
  }
  if (const std::size_t most = std::min(kMaxHosts, spec.seats); hosts.size() > most) {
    fail(Errc::invalid_argument, "the region can have at most ", most, " hosts, not ", hosts.size());
  }
  for (const std::string& host : hosts) {
    const bool printable =
        std::ranges::all_of(host, [](char letter) { return letter > ' ' && letter <= '~'; });
    if (host.empty() || host.size() > sizeof(HostName) || !printable) {
      fail(Errc::invalid_argument, "a host's name has 1 to ", sizeof(HostName), " visible ASCII characters");
    }
    if (std::ranges::count(hosts, host) > 1) fail(Errc::invalid_argument, "host ", host, " is named twice");
  }
}

void HostBoard::format(const PoolFile& file, const std::vector<std::string>& hosts) {
  const std::vector<std::string> names = hosts.empty() ? std::vector{system_platform().host_name()} : hosts;
  Roll& roll = file.control<Roll>(0, 1).front();
  for (const std::string& name : names)
    name.copy(roll.hosts.names[roll.hosts.count++].data(), sizeof(HostName));
  roll.hosts.by_machine_name = hosts.empty() ? 1 : 0;
  roll.pool_id = file.label().id;
  roll.checksum = roll.sum();
  publish(roll);
  HostBoard(file, names.front()).add_checks();
}

HostBoard::HostBoard(const PoolFile& file, const std::string& host)
    : file_(file),
      roll_(refreshed(file.control<Roll>(0, 1).front())),
      own_name_(host.empty() || roll_.hosts.by_machine_name != 0 ? system_platform().host_name() : host),
      occupants_(file.control<AttachmentLine>(sizeof(Roll), file.spec().seats)),
      row_words_((file.spec().seats + kLineWords - 1) / kLineWords * kLineWords) {
  static_assert(kControlOffset + sizeof(Roll) + kMaxHosts * sizeof(PulseLine) +
                    kMaxPeers *
                        (sizeof(AttachmentLine) + sizeof(Word) * 2 * kMaxHosts + sizeof(OpenStores)) <=
                SeatLatch::kOffset);
  const Host count = roll_.hosts.count;
  if (roll_.checksum != roll_.sum() || roll_.pool_id != file.label().id || count == 0 || count > kMaxHosts) {
    fail(Errc::bad_region, file.medium().path(), " has a damaged list of hosts");
  }
  for (const HostName& name : std::span(roll_.hosts.names).first(count)) {
    names_.emplace_back(name.data(), strnlen(name.data(), name.size()));
    if (names_.back() == own_name_) here_ = static_cast<Host>(names_.size() - 1);
  }
  std::uint64_t offset = sizeof(Roll) + occupants_.size_bytes();
  rows_ = file.control<Word>(offset, row_words_ * 2 * count);
  open_stores_ = file.control<OpenStores>(offset += rows_.size_bytes(), file.spec().seats);
  pulses_ = file.control<PulseLine>(offset + open_stores_.size_bytes(), count);
  // This host may still have lines of an earlier pool in its cache.
  processor_invalidate(std::as_bytes(rows_));
  processor_fence();
}

Host HostBoard::require_here() const {
  if (!here_) {
    fail(Errc::invalid_argument, file_.medium().path(), " has no seats for host ", own_name_,
         "; its first host is ", names_.front());
  }
  return *here_;
}

std::vector<std::string> HostBoard::named_hosts() const {
  return roll_.hosts.by_machine_name != 0 ? std::vector<std::string>() : names_;
}

Host HostBoard::owner(Seat seat) const {
  return static_cast<Host>(seat * names_.size() / file_.spec().seats);
}

std::pair<Seat, Seat> HostBoard::seats_of(Host host) const {
  const auto hosts = static_cast<Host>(names_.size());
  const auto first_of = [&](Host which) { return (which * file_.spec().seats + hosts - 1) / hosts; };
  return {first_of(host), first_of(host + 1)};
}

bool HostBoard::speaks_for_owner(const Revocation& revocation) const {
  return revocation.cause == Cause::reformatted && !file_.medium().is_device();
}

void HostBoard::post(Stage stage, Seat seat, const Revocation& revocation) const {
  if (is_replaced()) return;
  advance(row(speaks_for_owner(revocation) ? owner(seat) : require_here(), stage)[seat], revocation);
}

// A process with no seat may be paused here while a device is formatted. The word that it has seen is then in
// no row of the new pool, whose lives start above the old ones, and so its exchange fails.
void HostBoard::advance(Word& word, const Revocation& revocation) const {
  for (std::uint64_t seen = word.load(); !is_replaced();) {
    if (file_.read(Word(seen)).life >= revocation.life || word.compare_exchange_weak(seen, pack(revocation)))
      return publish(word);
  }
}

bool HostBoard::is_replaced() const { return refreshed(roll_.pool_id) != file_.label().id; }

bool HostBoard::is_damaged(std::uint64_t word) const {
  file_.mapping().require_intact();
  return !is_sound(word) && file_.checked();
}

std::optional<std::uint64_t> HostBoard::damage_here(Stage stage, Seat seat) const {
  if (!here_) return std::nullopt;
  const std::uint64_t word = refreshed(row(*here_, stage)[seat]);
  return is_damaged(word) && !is_replaced() ? std::optional(word) : std::nullopt;
}

bool HostBoard::replace_damage(Stage stage, Seat seat, std::uint64_t found,
                               const Revocation& revocation) const {
  Word& word = row(require_here(), stage)[seat];
  if (is_replaced() || !word.compare_exchange_strong(found, pack(revocation))) return false;
  publish(word);
  return true;
}

void HostBoard::read(Stage stage, Seat first, std::span<Revocation> into, Damage damage) const {
  for (Host host = 0; host < names_.size(); ++host) {
    processor_invalidate(std::as_bytes(row(host, stage).subspan(first, into.size())));
  }
  // A device is formatted in place, and the new pool's rows are not for this one to act on.
  if (is_replaced()) {
    file_.mapping().require_intact();
    std::ranges::fill(into, Revocation{kRetiredLife, kNoSeat, Cause::reformatted});
    return;
  }
  const auto decode = [&](std::uint64_t word) {
    return damage == Damage::is_skipped && is_damaged(word) ? Revocation{} : file_.read(Word(word));
  };
  for (std::size_t index = 0; index < into.size(); ++index) {
    into[index] = decode(row(0, stage)[first + index]);
    for (Host host = 1; host < names_.size(); ++host) {
      const Revocation theirs = decode(row(host, stage)[first + index]);
      if (theirs.life > into[index].life) into[index] = theirs;
    }
  }
}

Revocation HostBoard::read(Stage stage, Seat seat, Damage damage) const {
  Revocation revocation;
  read(stage, seat, {&revocation, 1}, damage);
  return revocation;
}

bool HostBoard::closed_here(Seat seat, Life life) const {
  const std::uint64_t word = request_here(seat);
  return !is_sound(word) || unpack_revocation(word).life >= life || roll_.pool_id != file_.label().id;
}

// The life is read on both sides of the name, so that the two belong together.
Attacher HostBoard::occupant(Seat seat) const {
  const AttachmentLine& line = occupants_[seat];
  for (;;) {
    const std::uint64_t word = refreshed(line).life;
    const auto life = static_cast<Life>(word);
    const ProcessName process = refreshed(line).process();
    const bool whole =
        word == life_word(life) && (life == 0 || line.checksum == hash(std::span(&process, 1)));
    const bool detached = file_.read(line.detached).life >= life;
    if (refreshed(line).life != word) continue;
    if (!whole && file_.checked()) file_.fail_damaged();
    return {life, detached, process};
  }
}

void HostBoard::occupy(Seat seat, Life life, const ProcessName& process) const {
  AttachmentLine& line = occupants_[seat];
  line.set_life(0);
  publish(line);
  line.set_process(process);
  publish(line);
  line.set_life(life);
  publish(line);
}

void HostBoard::detach(Seat seat, Life life) const {
  if (is_replaced()) return;
  publish(open_stores_[seat]);
  file_.advance(occupants_[seat].detached, {life});
  publish(occupants_[seat]);
}

Pulse HostBoard::pulse() const { return refreshed(pulses_[require_here()]).pulse; }

void HostBoard::beat_pulse() const {
  if (is_replaced()) return;
  PulseLine& line = pulses_[require_here()];
  line.pulse = {static_cast<std::uint32_t>(this_boot()), pulse().count + 1};
  publish(line);
}

void HostBoard::add_checks() const {
  processor_invalidate(std::as_bytes(rows_));
  processor_fence();
  for (Word& word : rows_) add_check(word);
  processor_flush(std::as_bytes(rows_));
  for (AttachmentLine& line : occupants_) {
    line.set_process(refreshed(line).process());
    line.set_life(static_cast<Life>(line.life));
    add_check(line.detached);
    publish(line);
  }
}

Life HostBoard::highest_life() const {
  processor_invalidate(std::as_bytes(rows_));
  processor_fence();
  Life highest = 0;
  for (const std::uint64_t word : rows_) {
    if (is_sound(word)) highest = std::max(highest, unpack_revocation(word).life);
  }
  return highest;
}

void HostBoard::reset(const Revocation& revocation) const {
  std::ranges::fill(rows_, pack(revocation));
  processor_flush(std::as_bytes(rows_));
  for (AttachmentLine& line : occupants_) {
    line.set_life(0);
    line.detached = pack({});
    publish(line);
  }
  for (Seat seat = 0; seat < occupants_.size(); ++seat) SeatLatch(file_, seat).reset();
}

std::span<HostBoard::Word> HostBoard::row(Host host, Stage stage) const {
  return rows_.subspan((std::size_t{2} * host + static_cast<std::size_t>(stage)) * row_words_, row_words_);
}

}  // namespace fablock::detail
