#include "fabric/file/label.hpp"

#include <bit>

#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

using Magic = std::array<char, 16>;
constexpr Magic kMagic{"fablock pool\n"};
constexpr std::uint64_t kMaxPoolBytes = std::uint64_t{1} << 46;
constexpr std::uint64_t kPageBytes = 4096;

// One line, little-endian. Every version keeps the magic and the version where they are.
struct StoredLabel {
  Magic magic;
  std::uint32_t version;
  std::uint8_t ready;
  Backend backend;
  Profile profile;
  std::uint8_t mirrored;
  std::uint32_t seats;
  std::uint32_t stripes;
  std::uint64_t stripe_bytes;
  std::uint64_t table_bytes;
  std::uint64_t id;
  std::uint64_t checksum;

  std::uint64_t sum() const {
    return hash(std::as_bytes(std::span(this, 1)).first(kLineBytes - sizeof checksum));
  }
};
static_assert(sizeof(StoredLabel) == kLineBytes && std::endian::native == std::endian::little);

std::string_view fault_in(const PoolSpec& spec) {
  if (spec.backend != Backend::shim && spec.backend != Backend::direct) return "an unknown back end";
  if (spec.profile < Profile::serial || spec.profile > Profile::free) return "an unknown cost profile";
  if (spec.seats == 0 || spec.seats > kMaxPeers) return "an impossible number of seats";
  if (spec.stripes == 0 || spec.stripe_bytes == 0 || spec.stripe_bytes % kPageBytes != 0 ||
      spec.stripe_bytes > kMaxPoolBytes / spec.stripes) {
    return "an impossible size";
  }
  if (spec.table_bytes > spec.stripe_bytes || spec.table_bytes % kLineBytes != 0)
    return "an impossible table";
  return {};
}

}  // namespace

void check_spec(const PoolSpec& spec, Errc code, const std::string& path) {
  if (const auto fault = fault_in(spec); !fault.empty()) fail(code, path, " has ", fault);
}

bool starts_as_a_label(const Medium& medium) {
  StoredLabel stored{};
  medium.read_start(std::as_writable_bytes(std::span(&stored, 1)));
  return stored.magic == kMagic;
}

bool has_damaged_label(const Medium& medium) {
  StoredLabel stored{};
  medium.read_start(std::as_writable_bytes(std::span(&stored, 1)));
  if (stored.checksum == stored.sum()) return false;
  if (stored.magic == kMagic && stored.version <= kLabelVersion) return true;
  // The checksum shows if it is the magic or the version that has changed.
  stored.magic = kMagic;
  for (stored.version = 1; stored.version <= kLabelVersion; ++stored.version) {
    if (stored.checksum == stored.sum()) return true;
  }
  return false;
}

bool holds_a_table(const Medium& medium) {
  const Result<Label> label = attempt([&] { return read_label(medium); });
  return label && label->ready;
}

void mend_label(const Medium& medium) {
  if (medium.is_device() || !has_damaged_label(medium)) return;
  StoredLabel stored{};
  const std::span bytes = std::as_writable_bytes(std::span(&stored, 1));
  medium.read_start(bytes);
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    const auto mask = static_cast<std::byte>(1U << bit % 8);
    bytes[bit / 8] ^= mask;
    if (stored.checksum == stored.sum()) return medium.write_start(bytes);
    bytes[bit / 8] ^= mask;
  }
}

Label read_label(const Medium& medium) {
  const std::string& path = medium.path();
  StoredLabel stored{};
  medium.read_start(std::as_writable_bytes(std::span(&stored, 1)));
  if (medium.size() == 0) fail(Errc::bad_region, path, " is empty, not a fablock region: format it first");
  if (stored.magic != kMagic) fail(Errc::bad_region, path, " is a foreign file, not a fablock region");
  if (medium.size() < sizeof stored) fail(Errc::bad_region, path, " is truncated inside its label");
  if (stored.version > kLabelVersion) {
    fail(Errc::bad_region, path, " is newer than this build: its label has version ", stored.version,
         ", and this build reads ", kLabelVersion);
  }
  if (stored.checksum != stored.sum()) fail(Errc::bad_region, path, " has a damaged label");
  const PoolSpec spec{stored.backend, stored.profile,      stored.seats,
                      stored.stripes, stored.stripe_bytes, stored.table_bytes};
  check_spec(spec, Errc::bad_region, path);
  return {spec, stored.id, stored.ready != 0, stored.version, stored.mirrored != 0};
}

// A ready label is read with no lock, so that a reader which is stopped holds nobody up.
Label read_ready_label(const Medium& medium, Duration patience) {
  const auto settled = [&] {
    const Result<Label> seen = attempt([&] { return read_label(medium); });
    return (seen && seen->ready) || !locked_from(medium, kFormatLockByte, 1);
  };
  if (!try_for(patience, settled)) {
    fail(Errc::timeout, "another process is still formatting ", medium.path(), ": it may be stopped");
  }
  const Label label = read_label(medium);
  if (!label.ready) fail(Errc::bad_region, medium.path(), " is half formatted: format it again");
  if (medium.size() < label.medium_bytes()) {
    fail(Errc::bad_region, medium.path(), " is truncated: it has ", medium.size(), " bytes of ",
         label.medium_bytes());
  }
  return label;
}

void write_label(const Medium& medium, const Label& label) {
  StoredLabel stored{.magic = kMagic,
                     .version = label.version,
                     .ready = static_cast<std::uint8_t>(label.ready),
                     .backend = label.spec.backend,
                     .profile = label.spec.profile,
                     .mirrored = static_cast<std::uint8_t>(label.mirrored),
                     .seats = label.spec.seats,
                     .stripes = label.spec.stripes,
                     .stripe_bytes = label.spec.stripe_bytes,
                     .table_bytes = label.spec.table_bytes,
                     .id = label.id,
                     .checksum = 0};
  stored.checksum = stored.sum();
  medium.write_start(std::as_bytes(std::span(&stored, 1)));
}

}  // namespace fablock::detail
