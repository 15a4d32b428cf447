#include "region/header.hpp"

#include "fabric/access.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "region/cell.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kMagic = 0x316b636f'6c626166;  // "fablock1"

enum Word { kMagicWord, kVersion, kTableId, kCounts, kShape, kSize, kDeadAfter, kChecksum };
static_assert(kTableId * sizeof(std::uint64_t) == kTableIdAddress);

std::uint64_t pair(std::uint32_t low, std::uint32_t high) { return low | std::uint64_t{high} << 32; }
std::uint32_t low(std::uint64_t word) { return static_cast<std::uint32_t>(word); }
std::uint32_t high(std::uint64_t word) { return static_cast<std::uint32_t>(word >> 32); }

// Unreleased builds of one version do not migrate each other's regions. Whoever changes what is stored
// raises this number, so that they refuse them.
constexpr std::uint64_t kDraft = 11;

// Keeps out a build whose layout differs although its version number does not.
std::uint32_t fingerprint() {
  const auto shape = std::to_array<std::uint64_t>(
      {kFormatVersion, kDraft, kLineBytes, Cell::kPayloadBits, SeatLines::kCount, DomainLines::kFixedLines,
       Layout::kCatalogueLines, Layout::kEntryLines, Layout::kPageBytes});
  return low(hash(std::span(shape)));
}

// Those of the released versions.
constexpr std::array<std::uint32_t, kFormatVersion - 1> kFingerprints{0xfc81a02e, 0x1c2adfa5, 0xf8844ebe,
                                                                      0xc99f8903, 0x89b8f237};

// What a migrator of version `by` writes while it converts the lines of version `from`.
std::uint64_t leaving_word(std::uint32_t from, std::uint32_t by) {
  return pair(by, ~kFingerprints.at(from - 1));
}

// No two are a few flipped bits apart.
std::uint64_t version_word(Format format) {
  if (format == Format::current) return pair(kFormatVersion, fingerprint());
  const std::uint32_t version = version_of(format);
  if (format == leaving(version)) return leaving_word(version, kFormatVersion);
  return pair(version, kFingerprints.at(version - 1));
}

// The version word is its own check, so that it can change alone.
std::uint64_t checksum(Line line) {
  line[kVersion] = version_word(Format::version_1);
  return hash(std::span(line).first(kChecksum));
}

Format format_of(const Line& line) {
  if (line == Line{})
    fail(Errc::bad_region, "the region holds no table: it is half formatted, or was replaced");
  if (line[kMagicWord] != kMagic) fail(Errc::bad_region, "the region is foreign: it has no fablock header");
  if (low(line[kVersion]) > kFormatVersion) {
    fail(Errc::bad_region, "the region has format version ", low(line[kVersion]),
         ", newer than this build's ", kFormatVersion);
  }
  if (line[kChecksum] != checksum(line))
    fail(Errc::bad_region, "the region's header is damaged or half written");
  for (int number = 0; number <= static_cast<int>(Format::current); ++number) {
    if (line[kVersion] == version_word(Format{number})) return Format{number};
  }
  // As the migrators of earlier releases left it. That of version 2 inverted its own fingerprint.
  if (line[kVersion] == leaving_word(2, 2)) return Format::leaving_1;
  for (std::uint32_t by = 3; by < kFormatVersion; ++by) {
    for (std::uint32_t from = 1; from < by; ++from) {
      if (line[kVersion] == leaving_word(from, by)) return leaving(from);
    }
  }
  fail(Errc::bad_region, "the region's header is damaged, or its layout fingerprint is not this build's");
}

// These share the high half of the word that has the stripes. Before format 6 it had only the spare lines.
constexpr unsigned kToolSeatsAt = 14, kFirstPeersAt = 21;

Geometry decode(const Line& line) {
  return {.table_id = line[kTableId],
          .seats = low(line[kCounts]),
          .domains = high(line[kCounts]),
          .stripes = low(line[kShape]),
          .spare_lines = high(line[kShape]) % (1U << kToolSeatsAt),
          .size = line[kSize],
          .dead_after = Duration(line[kDeadAfter]),
          .tool_seats = high(line[kShape]) % (1U << kFirstPeersAt) >> kToolSeatsAt,
          .first_peers = high(line[kShape]) >> kFirstPeersAt};
}

}  // namespace

std::uint32_t version_of(Format format) { return static_cast<std::uint32_t>(format) / 2 + 1; }

Format leaving(std::uint32_t version) { return static_cast<Format>(2 * version - 1); }

Header read_header(Fabric& fabric, const PoolSpec& spec) {
  const Line line = read_line(fabric, Layout::header());
  const Format format = format_of(line);
  const Geometry geometry = decode(line);
  const auto layout = attempt([&] { return Layout(geometry); });
  if (!layout) fail(Errc::bad_region, "the region's header is out of range: ", layout.error().what());
  if (geometry.seats != spec.seats || geometry.stripes != spec.stripes ||
      layout->stripe_bytes() != spec.stripe_bytes || layout->table_bytes() != spec.table_bytes) {
    fail(Errc::bad_region, "the region's header does not match the pool that it is in");
  }
  return {format, *layout};
}

Layout read_layout(Fabric& fabric, const PoolSpec& spec) {
  const Header header = read_header(fabric, spec);
  if (header.format != Format::current) {
    fail(Errc::bad_region, "the region has format version ", version_of(header.format),
         ", and must be migrated: open it as a peer first");
  }
  return header.layout;
}

std::uint64_t table_id_in(const Line& header) {
  return attempt([&] { return format_of(header); }) ? header[kTableId] : 0;
}

Header header_in(const Line& header) { return {format_of(header), Layout(decode(header))}; }

void erase_header(Fabric& fabric) {
  post_line(fabric, Layout::header(), {});
  fabric.complete();
}

void write_header(Fabric& fabric, const Geometry& geometry, Format format) {
  Line line{};
  line[kMagicWord] = kMagic;
  line[kVersion] = version_word(format);
  line[kTableId] = geometry.table_id;
  line[kCounts] = pair(geometry.seats, geometry.domains);
  line[kShape] = pair(geometry.stripes, geometry.spare_lines | geometry.tool_seats << kToolSeatsAt |
                                            geometry.first_peers << kFirstPeersAt);
  line[kSize] = geometry.size;
  line[kDeadAfter] = geometry.dead_after.count();
  line[kChecksum] = checksum(line);
  post_line(fabric, Layout::header(), line);
  fabric.complete();
}

}  // namespace fablock::detail
