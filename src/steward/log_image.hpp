// A steward's copy of the end of a dataset's log. With it the steward packs the log with no round trip.
#pragma once

#include "column/ring.hpp"

namespace fablock::detail {

class LogImage final : private Fabric {
 public:
  // It starts empty, at that position. It borrows the layout and the entry.
  LogImage(const Layout& layout, const DomainEntry& entry, Position from)
      : layout_(layout), entry_(entry), from_(from) {}

  // These frames take the place of whatever it has from there on.
  void put(Position at, Bytes frames);
  // `earlier` has the frames that come before its own.
  void put_in_front(const LogImage& earlier);
  void forget_before(Position head);
  Bytes frames() const { return frames_; }

  // Its reads of the log are answered from the copy, and any other read fails with Errc::corrupt.
  Ring ring() { return {*this, layout_, entry_}; }
  // Its stores and fences are added to the batch, which it borrows. They leave the copy as it is.
  Ring ring_that_writes(AccessBatch& batch) { return batch_ = &batch, ring(); }

 private:
  void load(Address address, std::span<std::byte> into) override;
  void store(Address address, Bytes bytes) override { batch_->write(address, bytes); }
  void discard(Address address, std::uint64_t size) override { batch_->discard(address, size); }
  void fence() override;
  void complete() override { fence(); }
  void flush(Address /*address*/, std::size_t /*size*/) override {}
  void invalidate(Address /*address*/, std::size_t /*size*/) override {}

  const Layout& layout_;
  const DomainEntry& entry_;
  Position from_;
  std::vector<std::byte> frames_;
  AccessBatch* batch_ = nullptr;
};

}  // namespace fablock::detail
