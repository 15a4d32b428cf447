// A labelled medium, mapped. The mapped and direct back ends stand on it.
#pragma once

#include "fabric/file/label.hpp"
#include "fabric/file/mapping.hpp"

namespace fablock::detail {

class PoolFile {
 public:
  // Holds a shared flock(2), by which a word server can tell that the file is in use.
  PoolFile(Medium medium, const Label& label);
  PoolFile(const PoolFile&) = delete;

  const Medium& medium() const { return medium_; }
  const Mapping& mapping() const { return mapping_; }
  const Label& label() const { return label_; }
  const PoolSpec& spec() const { return label_.spec; }

  // Items of the control plane, from `offset` bytes into it, ready to touch. A new pool's are all zero.
  template <class Item>
  std::span<Item> control(std::uint64_t offset, std::size_t count) const {
    mapping_.reserve(kControlOffset + offset, count * sizeof(Item), Intent::write);
    return {reinterpret_cast<Item*>(mapping_.data() + kControlOffset + offset), count};
  }

  // Part of the region, ready to touch, or Errc::no_space.
  std::byte* region(Address address, std::size_t size, Intent intent) const {
    mapping_.reserve(kRegionOffset + address, size, intent);
    return reserved(address);
  }
  // The same for an address that region() has given before.
  std::byte* reserved(Address address) const { return mapping_.data() + kRegionOffset + address; }

 private:
  Medium medium_;
  Label label_;
  Mapping mapping_;
};

// Control planes keep a revocation in one word, and a later life's is greater.
inline std::uint64_t pack(const Revocation& revocation) {
  const auto by = static_cast<std::uint16_t>(revocation.by + 1);
  return std::uint64_t{revocation.life} << 32 | std::uint64_t{by} << 8 |
         static_cast<unsigned>(revocation.cause);
}

inline Revocation unpack_revocation(std::uint64_t word) {
  return {static_cast<Life>(word >> 32), Seat{static_cast<std::uint16_t>(word >> 8)} - 1,
          static_cast<Cause>(word & 0xFF)};
}

// Raises such a word, and gives what it holds afterwards. The first revocation of a life stands.
Revocation advance(std::atomic<std::uint64_t>& word, const Revocation& revocation);

// What a restore revokes in a seat that the disk shows as revoked through `revoked`.
Revocation past_lost_lives(Life revoked);

// Fails unless `life` is one that can be attached to a seat which is revoked through `revoked`, and the file
// may be written under this boot.
void require_attachable(const PoolFile& file, Life life, Life revoked);

// Made by a fabric, so that it can refuse to work in a forked child.
class ForkCheck {
 public:
  bool forked() const;
  void require_same_process() const;

 private:
  static std::uint32_t process();

  std::uint32_t maker_ = process();
};

}  // namespace fablock::detail
