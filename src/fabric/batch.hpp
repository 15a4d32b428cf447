// Reads and writes for one stripe that travel together. batch_stream.hpp says how to post them.
#pragma once

#include <utility>
#include <vector>

#include "fabric/fabric.hpp"
#include "fabric/wait_policy.hpp"

namespace fablock::detail {

// Stands for one posting of a batch. Any thread may use a copy, for as long as it likes, but a wait must end
// before the Fabric is destroyed. An empty one has succeeded.
class BatchTicket {
 public:
  // What a back end keeps of a batch that may still be on its way.
  class Progress {
   public:
    virtual ~Progress() = default;
    virtual bool has_ended() const = 0;
    virtual WaitEnd wait(const WaitPolicy& policy) const = 0;
  };

  BatchTicket() = default;
  explicit BatchTicket(std::shared_ptr<const Progress> progress) : progress_(std::move(progress)) {}

  // WaitEnd::done says that this batch and all before it on its stream have landed, and that the life had
  // access after them. If the life has ended instead, it throws Errc::revoked, and any part may have landed.
  [[nodiscard]] WaitEnd wait(const WaitPolicy& policy) const {
    return progress_ ? progress_->wait(policy) : WaitEnd::done;
  }
  // The same, but it never waits.
  bool poll() const { return has_ended() && wait({}) == WaitEnd::done; }
  // For better or worse. It never throws.
  bool has_ended() const { return !progress_ || progress_->has_ended(); }

  const Progress* progress() const { return progress_.get(); }

 private:
  std::shared_ptr<const Progress> progress_;
};

// Where a read's bytes are among its batch's results.
struct ReadSlot {
  std::size_t offset = 0;
  std::size_t size = 0;
};

// Accesses between two fences have no order, and only an aligned 8-byte word is atomic. A read is fresh. It
// sees every write that was ordered before it, and may see later ones, even of a later batch. A write changes
// only its own bytes, but two writers must not share a Costs::store_granule.
//
// A batch is either strict or relaxed: it has only read() and write(), or only the other kinds. On memory
// all are plain accesses. Over a network a relaxed batch waits for no disk and no other mirror:
//
// V1. A life's relaxed batches for a stripe have one order of their own, whichever stream is given them.
//     Only tickets order them with strict ones. They fail once the life is revoked, but a deposed leader
//     may not know that yet. So one that succeeds is no proof that the life still has access.
// V2. An address is either volatile or not. What a volatile write stores, only a volatile read sees.
// V3. Any volatile line may turn to zeros at any time, and all do when the leader changes. A volatile write
//     may land again when its connection is mended. So nothing may be decided from a volatile line.
// V4. A relaxed read sees only what is committed, but that may be old, even older than the last one saw.
//
// It keeps its buffers when it is cleared, so building one again allocates nothing. It may be cleared, posted
// again or destroyed at any time: what was posted still lands. Not thread-safe.
class AccessBatch {
 public:
  using Bytes = std::vector<std::byte>;

  enum class Kind : std::uint8_t { strict, relaxed, volatile_line };

  struct Item {
    Address address;
    std::size_t size;
    bool writes;
    bool after_fence;
    Kind kind;
    bool discards = false;  // A write that has no bytes among written().
    bool continues = false;
  };

  AccessBatch(const PoolSpec& spec, std::uint32_t stripe)
      : stripe_(stripe), range_{stripe * spec.stripe_bytes, (stripe + 1) * spec.stripe_bytes} {
    if (stripe >= spec.stripes) fail(Errc::out_of_range, "the region has no stripe ", stripe);
  }
  AccessBatch(AccessBatch&&) = default;
  AccessBatch& operator=(AccessBatch&&) = default;

  ReadSlot read(Address address, std::size_t size) { return add_read(address, size, Kind::strict); }
  ReadSlot read_relaxed(Address address, std::size_t size) { return add_read(address, size, Kind::relaxed); }
  ReadSlot read_volatile(Address address, std::size_t size) {
    return add_read(address, size, Kind::volatile_line);
  }
  // The caller fills in all of the result, which is valid until the next write.
  std::span<std::byte> write(Address address, std::size_t size) {
    return add_write(address, size, Kind::strict);
  }
  std::span<std::byte> write_volatile(Address address, std::size_t size) {
    return add_write(address, size, Kind::volatile_line);
  }
  void write(Address address, std::span<const std::byte> bytes) {
    std::ranges::copy(bytes, write(address, bytes.size()).begin());
  }
  void write_volatile(Address address, std::span<const std::byte> bytes) {
    std::ranges::copy(bytes, write_volatile(address, bytes.size()).begin());
  }
  // The last write starts where one of this life's has ended, whose bytes are still there. So the page that
  // the two share needs no more room on a disk.
  void note_that_write_continues() { items_.back().continues = true; }
  // As Fabric::discard(). It is strict.
  void discard(Address address, std::size_t size) {
    add(address, size, /*writes=*/true, Kind::strict);
    if (size > 0) items_.back().discards = has_discards_ = true;
  }
  // What comes after it takes effect after what came before. A batch also begins and ends with one.
  void fence() { fenced_ = true; }

  void clear() {
    items_.clear();
    read_bytes_ = written_bytes_ = answered_bytes_ = posted_bytes_ = 0;
    fenced_ = true;
    has_discards_ = false;
  }
  bool empty() const { return items_.empty(); }
  bool writes() const { return written_bytes_ > 0 || has_discards_; }
  bool is_relaxed() const { return !items_.empty() && items_.front().kind != Kind::strict; }
  std::uint32_t stripe() const { return stripe_; }

  // What the latest posting read. Its ticket must be done. Valid until the batch is cleared or posted again.
  std::span<const std::byte> result(ReadSlot slot) {
    if (slot.size == 0) return {};
    if (answered_bytes_ == 0 && latest_.poll()) answered_bytes_ = posted_bytes_;
    if (slot.offset + slot.size > answered_bytes_)
      fail(Errc::invalid_argument, "that read has no answer yet");
    return std::span(*answer_).subspan(slot.offset, slot.size);
  }

  // The rest is for back ends.
  std::span<const Item> items() const { return items_; }
  // The bytes of all writes, end to end.
  const std::byte* written() const { return written_.data(); }

  // `send` is given a buffer for the bytes of all reads, end to end, and gives the ticket.
  template <class Send>
  BatchTicket post_by(Send&& send) {
    answered_bytes_ = posted_bytes_ = 0;
    if (!answer_ || !latest_.has_ended()) answer_ = std::make_shared<Bytes>();
    if (answer_->size() < read_bytes_) answer_->resize(read_bytes_);
    latest_ = send(std::as_const(answer_));
    posted_bytes_ = read_bytes_;
    return latest_;
  }

 private:
  ReadSlot add_read(Address address, std::size_t size, Kind kind) {
    add(address, size, /*writes=*/false, kind);
    return {std::exchange(read_bytes_, read_bytes_ + size), size};
  }
  std::span<std::byte> add_write(Address address, std::size_t size, Kind kind) {
    add(address, size, /*writes=*/true, kind);
    if (written_bytes_ + size > written_.size()) written_.resize(2 * (written_bytes_ + size));
    return std::span(written_).subspan(std::exchange(written_bytes_, written_bytes_ + size), size);
  }
  void add(Address address, std::size_t size, bool writes, Kind kind) {
    if (!items_.empty() && is_relaxed() == (kind == Kind::strict))
      fail(Errc::invalid_argument, "strict accesses cannot share a batch with volatile or relaxed ones");
    if (address < range_.begin || address > range_.end || size > range_.end - address)
      fail(Errc::out_of_range, size, " bytes at ", address, " lie outside stripe ", stripe_);
    if (size > 0) items_.push_back({address, size, writes, std::exchange(fenced_, false), kind});
  }

  std::uint32_t stripe_;
  AddressRange range_;
  std::vector<Item> items_;
  Bytes written_;
  std::size_t written_bytes_ = 0, read_bytes_ = 0;
  bool fenced_ = true, has_discards_ = false;

  BatchTicket latest_;
  std::shared_ptr<Bytes> answer_;  // A posting that is still on its way shares it.
  std::size_t posted_bytes_ = 0, answered_bytes_ = 0;
};

}  // namespace fablock::detail
