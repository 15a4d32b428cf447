#include "fabric/file/mark.hpp"

#include <fcntl.h>

#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

enum Word : std::uint8_t { kPool, kRestore, kCount, kEpoch, kPosition, kWritten, kStint, kChecksum, kWords };
using Record = std::array<std::uint64_t, kWords>;
constexpr std::uint64_t kRenewed = std::uint64_t{1} << 63;  // In kWritten, from format 4 on.

std::uint64_t checksum_of(const Record& record) { return hash(std::span(record).first<kChecksum>()); }

std::optional<Mark> decode(const Record& record) {
  if (record[kChecksum] == checksum_of(record)) {
    return Mark{record[kPool],
                {record[kRestore], record[kCount]},
                {record[kEpoch], record[kPosition]},
                {record[kStint], (record[kWritten] & ~kRenewed) >> 1},
                (record[kWritten] & 1) != 0,
                (record[kWritten] & kRenewed) != 0};
  }
  // Format 2 had the pool's id, a count, a word that it never used, and a checksum.
  if (record[3] == hash(std::span(record).subspan<1, 2>(), record[kPool]))
    return Mark{.pool_id = record[kPool], .rank = {.count = record[1]}, .format_2 = true};
  return std::nullopt;
}

}  // namespace

std::optional<Mark> read_mark(const std::string& path, const FileAccess& region) {
  const Result<Descriptor> opened = attempt([&] { return region.open_companion(path, O_RDONLY); });
  if (opened.is(Errc::not_found)) return std::nullopt;
  return read_mark(opened.value(), path);
}

std::optional<Mark> read_mark(const Descriptor& file, const std::string& path) {
  // A read can meet a write half way, so only what stands still is damage.
  for (Record earlier{};;) {
    Record record{};
    if (pread(file.get(), record.data(), sizeof record, 0) < 0) fail_errno(path);
    if (record == Record{}) return std::nullopt;
    if (const std::optional<Mark> mark = decode(record)) return mark;
    if (std::exchange(earlier, record) == record) fail(Errc::corrupt, path, " is damaged");
  }
}

Descriptor open_mark(const std::string& path, const FileAccess& region) {
  Descriptor file = region.open_companion(path, O_RDWR | O_CREAT);
  struct stat found {};
  if (fstat(file.get(), &found) != 0) fail_errno(path);
  if (std::cmp_greater_equal(found.st_size, kMarkBytes)) return file;
  errno = posix_fallocate(file.get(), 0, kMarkBytes);
  // A power loss must not leave a record of this format in a file of the length that format 2 gave it.
  if (errno != 0 || (found.st_size != 0 && fdatasync(file.get()) != 0)) fail_errno(path);
  return file;
}

Descriptor open_mark_for(const Mark& next, const std::string& path, const FileAccess& region) {
  Descriptor file = open_mark(path, region);
  const Result<std::optional<Mark>> last = attempt([&] { return read_mark(path, region); });
  if (last && *last && (*last)->pool_id == next.pool_id && (*last)->rank.restore == next.rank.restore)
    return file;
  constexpr std::array<std::byte, kMarkBytes - sizeof(Record)> kZeros{};
  if (pwrite(file.get(), kZeros.data(), kZeros.size(), sizeof(Record)) < 0) fail_errno(path);
  return file;
}

bool put_mark(const Descriptor& file, const Mark& mark) {
  Record record{mark.pool_id,      mark.rank.restore,    mark.rank.count,
                mark.floors.epoch, mark.floors.position, mark.written.count << 1 | (mark.staged ? 1 : 0),
                mark.written.stint};
  record[kWritten] |= kRenewed;
  record[kChecksum] = checksum_of(record);
  return pwrite(file.get(), record.data(), sizeof record, 0) == sizeof record;
}

}  // namespace fablock::detail
