// A column's lines, copied in one round trip. A distant reader that asks for one after another never finds
// them standing still beside a busy writer.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

class RingCopy final : private Fabric {
 public:
  // It copies the head's lines and `steady`, then the record and the line that starts with `steady`, and then
  // the first again. The `contents` come last, so only their own checksums vouch for them.
  explicit RingCopy(const Ring& ring, std::optional<AddressRange> steady = {},
                    std::span<const AddressRange> contents = {});

  // With all of the ring. A busy writer fills a dataset's log between a distant reader's round trips, so no
  // earlier look can say where its frames will be.
  static RingCopy of_log(const Ring& log, std::optional<AddressRange> steady = {});

  // Whether the record was whole, and the first lines did not change meanwhile.
  bool is_of_one_moment() const { return of_one_moment_; }
  // Its reads are answered from the copies, and afresh where there is none.
  Ring ring() { return {*this, ring_.layout, ring_.entry, ring_.pool}; }
  bool has_read_afresh() const { return read_afresh_; }

 private:
  struct Piece {
    Address address;
    std::vector<std::byte> bytes;

    bool operator==(const Piece&) const = default;
  };

  static std::vector<Piece> blank_pieces(std::span<const AddressRange> ranges);
  static std::vector<Copy> copies_into(std::vector<Piece>& pieces);
  const std::byte* find(Address address, std::size_t size) const;

  void load(Address address, std::span<std::byte> into) override;
  void invalidate(Address address, std::size_t size) override;
  void store(Address address, Bytes bytes) override { ring_.fabric.store(address, bytes); }
  void flush(Address address, std::size_t size) override { ring_.fabric.flush(address, size); }
  void fence() override { ring_.fabric.fence(); }
  void complete() override { ring_.fabric.complete(); }
  void secure(Address line) override { ring_.fabric.secure(line); }

  const Ring& ring_;
  std::vector<Piece> pieces_;
  bool of_one_moment_ = false;
  bool read_afresh_ = false;
};

}  // namespace fablock::detail
