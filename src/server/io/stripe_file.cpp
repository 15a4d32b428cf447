#include "server/io/stripe_file.hpp"

#include <thread>

#include "fabric/file/boot_stamp.hpp"
#include "fabric/life_step.hpp"
#include "fabric/locate.hpp"
#include "platform/system.hpp"
#include "server/core/recovery.hpp"
#include "server/io/siblings.hpp"

namespace fablock::detail::server {
namespace {

std::uint64_t full_length(const Label& label) { return Area(label, 0).file_bytes(); }

// A file of format 2 or 3 ends with them.
bool has_areas(const Label& label, std::uint64_t length) {
  return length == full_length(label) || length == Area(label, 0).areas_end();
}

// While the areas are being made. No copy that was cut short is likely to end here.
std::uint64_t unfinished_length(const Label& label) { return Area(label, 0).areas_end() - 999; }

// Empty if the stripe may have lost some.
std::optional<std::vector<word::Ended>> revocations_in(Disk& disk, const Label& label, std::uint32_t stripe) {
  const Area area(label, stripe);
  TwinRecord ledger(disk, area.ledger_at(), area.seed());
  Recovery found = recover(disk, area, ledger, {.label = label, .stripe = stripe, .boot = this_boot()});
  if (found.fault) return std::nullopt;
  for (const Entry& entry : found.unapplied) {
    for (CommandReader commands(entry); !commands.done();) found.state.access.apply(commands.take());
  }
  return std::move(found.state.access.ended);
}

}  // namespace

// A heavy load cannot spare the disk for its logs' growth. The long logs take half of the disk at most, if
// one machine has them all.
std::size_t usual_log_bytes(const Label& label, std::uint64_t free_bytes, std::uint64_t columns) {
  constexpr std::uint64_t kBytesOfAllLongLogs = std::uint64_t{12} << 30;
  if (const std::uint64_t own = columns / label.spec.stripes; own >= kManyColumns) {
    const std::uint64_t room =
        std::min(kBytesOfAllLongLogs, free_bytes / (label.spec.stripes > 1 ? 2 : 8)) / label.spec.stripes;
    return std::max(
        std::min({std::bit_floor(own * kLogBytesForAColumn), longest_log_bytes(label.spec), room}),
        kMinLogBytes);
  }
  constexpr std::uint64_t kBytesOfAllLogs = 64 << 20;
  const std::uint64_t share = std::min(kBytesOfAllLogs, free_bytes / 4) / label.spec.stripes;
  return std::max(std::min(share, label.spec.stripe_bytes / 8), kMinLogBytes);
}

std::optional<std::uint32_t> stripe_served_elsewhere(const std::string& path) {
  const Medium medium(path, Intent::read);
  const Label label = read_ready_label(medium);
  if (!has_areas(label, medium.size()) || label.spec.stripes == 1) return std::nullopt;
  FileDisk disk(medium);
  bool used = has_taken_writes(medium);
  std::optional<std::uint32_t> unserved;
  std::optional<std::vector<word::Ended>> of_first;
  for (std::uint32_t stripe = 0; stripe < label.spec.stripes; ++stripe) {
    if (const std::optional<std::uint32_t> missed = Siblings::missed_by(medium, stripe)) return missed;
    const Area area(label, stripe);
    TwinRecord record(disk, area.ledger_at(), area.seed());
    const std::optional<Ledger> ledger = load_ledger(record);
    if (ledger && ledger->never_served()) unserved = stripe;
    // Format 2 did not say whether a client had written.
    used |= ledger && ledger->version == 2 && ledger->starts != 0;

    const auto ended = revocations_in(disk, label, stripe);
    if (stripe == 0) of_first = ended;
    // A revocation reaches stripe 0 last, and a seat's next peer joins only after that.
    for (Seat seat = 0; of_first && ended && seat < label.spec.seats; ++seat) {
      if ((*ended)[seat].life < (*of_first)[seat].life) return stripe;
      if ((*ended)[seat].life > (*of_first)[seat].life + 2 * kLifeStep) return 0;
    }
  }
  return used ? unserved : std::nullopt;
}

StripeFile::StripeFile(const std::string& path, std::uint32_t stripe, bool moved, std::size_t log_bytes,
                       ColumnsIn columns_in)
    : medium_(path),
      label_(read_ready_label(medium_)),
      stripe_(stripe),
      moved_(moved),
      log_bytes_(log_bytes),
      columns_in_(std::move(columns_in)) {
  if (label_.spec.backend != Backend::shim) {
    fail(Errc::bad_region, path, " was formatted for the direct back end, which a word server cannot serve");
  }
  if (stripe >= label_.spec.stripes) {
    fail(Errc::invalid_argument, path, " has stripes 0 to ", label_.spec.stripes - 1, ", and no stripe ",
         stripe);
  }
  // Only a first start changes what the stripes share.
  std::optional<ByteLock> no_format;
  std::optional<ClaimedByte> whole_file;
  if (medium_.size() == full_length(label_) && label_.version == kLabelVersion) {
    no_format.emplace(medium_, kFormatLockByte, ByteLock::Mode::shared);
  } else {
    whole_file.emplace(medium_);
  }
  label_ = read_label(medium_);
  const std::uint64_t length = medium_.size();
  const bool has_version1_area = disk_.next_data(label_.medium_bytes()) < roster_at(label_);
  if (!has_areas(label_, length) && has_version1_area) {
    migrate();
  } else if (length == label_.medium_bytes() || length == unfinished_length(label_)) {
    adopt();
  } else if (length < full_length(label_)) {
    disk_.resize(full_length(label_));  // The checksums will say what was cut off.
  }

  claim_.emplace(medium_, stripe, static_cast<std::int64_t>(version1_area(label_, stripe)));
  if (no_format) outwait_format(medium_);
  disk_.share_debts_as(stripe, label_.spec.stripes);
  raise_label();
  disk_.discard(label_.medium_bytes(), roster_at(label_) - label_.medium_bytes());
  sync_folder_of(path);
}

Line StripeFile::stored_line(Address address) {
  Line line{};
  const std::span bytes = std::as_writable_bytes(std::span(line));
  disk_.read(kRegionOffset + address, bytes);
  toggle_masks(label_, 0, address, bytes);
  return line;
}

void StripeFile::note_table(const std::function<std::uint64_t(const Line&)>& table_id_in) {
  const Result<Line> header = attempt([&] { return stored_line(0); });
  const std::uint64_t id = header ? table_id_in(*header) : 0;
  if (id != 0 && id != stamped_table_id(medium_)) stamp_table_id(medium_, id);
}

// The file's other stripes cannot write while a hole is made, so the pieces are small, and the file is left
// to them for at least as long as each took.
void StripeFile::erase(const Step& between_pieces) {
  constexpr std::uint64_t kPieceBytes = 8 << 20;
  const Area area(label_, stripe_);
  const AddressRange carries{area.carry(CarryOf::pages, 0).begin, area.carry(CarryOf::directories, 1).end};
  for (const auto [begin, end] : {AddressRange{area.ledger_at(), area.end()}, area.rest_of_log(), carries,
                                  AddressRange{area.page_at(0), area.page_at(area.pages())}}) {
    for (std::uint64_t at = disk_.next_data(begin); at < end; at = disk_.next_data(at + kPieceBytes)) {
      const Time began = std::chrono::steady_clock::now();
      disk_.discard(at, std::min(kPieceBytes, end - at));
      std::this_thread::sleep_for(std::chrono::steady_clock::now() - began);
      between_pieces();
    }
  }
  Store::create(disk_, store_options(),
                log_bytes_ != 0 ? log_bytes_ : usual_log_bytes(label_, disk_.free_bytes()),
                blank_state(label_), Fault::Kind::empty);
  disk_.sync();
}

StoreOptions StripeFile::store_options(std::uint32_t stripe) const {
  return {
      .label = label_, .stripe = stripe, .boot = this_boot(), .home = medium_.identity(), .moved = moved_};
}

std::size_t StripeFile::first_log_bytes() {
  if (log_bytes_ != 0) return log_bytes_;
  const Result<std::uint64_t> columns = attempt(
      [this] { return columns_in_ ? columns_in_(std::bind_front(&StripeFile::stored_line, this)) : 0; });
  return usual_log_bytes(label_, disk_.free_bytes(), columns ? *columns : 0);
}

// Being longer keeps mapped peers out from then on.
void StripeFile::adopt() {
  disk_.resize(label_.medium_bytes());
  const Takeover takeover(medium_, label_, moved_);
  const auto now = std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
  create_areas([&](std::uint32_t stripe) {
    Origin origin{blank_state(label_)};
    std::ranges::transform(takeover.last_revocations(), origin.state.access.ended.begin(), word::Ended::from);
    for (Seat seat = office_seat(stripe); const Revocation& last : takeover.last_office_revocations(stripe))
      origin.state.access.apply(RevokeCommand{seat++, word::Ended::from(last)});
    origin.visits = takeover.visits();
    origin.state.last_write = {origin.visits, takeover.history_name()};
    origin.state.access.restore = restore_number(medium_);
    origin.state.first_served = now;
    return origin;
  });
  takeover.outwait_lookers();
  disk_.resize(full_length(label_));
  disk_.sync();
}

void StripeFile::migrate() {
  if (!try_for(kLocksLinger, [&] { return !locked_from(medium_, kRegionOffset); })) {
    fail(Errc::already_exists, "a server of version 1 is serving ", medium_.path(),
         ": stop every one of them first");
  }
  create_areas([&](std::uint32_t stripe) { return recover_version1(disk_, label_, stripe, this_boot()); });
  raise_label();
  disk_.resize(full_length(label_));
  disk_.sync();
  disk_.discard(roster_at(label_), kRosterBytes);
}

void StripeFile::create_areas(const std::function<Origin(std::uint32_t)>& origin_of) {
  const std::uint64_t length = medium_.size();
  const Result<> created = attempt([&] {
    disk_.resize(unfinished_length(label_));
    std::vector<Origin> origins;
    // A stripe that was never served from the file goes by those that were.
    std::uint64_t usual_home = medium_.identity();
    for (std::uint32_t stripe = 0; stripe < label_.spec.stripes; ++stripe) {
      const std::uint64_t home = origins.emplace_back(origin_of(stripe)).home;
      if (home != 0 && home != medium_.identity()) usual_home = home;
    }
    const std::size_t log_bytes = first_log_bytes();
    for (std::uint32_t stripe = 0; stripe < label_.spec.stripes; ++stripe) {
      StoreOptions options = store_options(stripe);
      options.home = origins[stripe].home != 0 ? origins[stripe].home : usual_home;
      Store::create(disk_, options, log_bytes, origins[stripe].state, origins[stripe].fault,
                    origins[stripe].entries, origins[stripe].visits);
    }
    if (disk_.free_bytes() < log_bytes)
      fail(Errc::no_space, "the disk of ", medium_.path(), " has no room for a log");
  });
  if (!created) disk_.resize(length);
  created.value();
}

// From here on, programs of earlier releases refuse the file.
void StripeFile::raise_label() {
  if (std::exchange(label_.version, kLabelVersion) == kLabelVersion) return;
  write_label(medium_, label_);
  disk_.sync();
}

}  // namespace fablock::detail::server
