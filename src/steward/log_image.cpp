#include "steward/log_image.hpp"

namespace fablock::detail {

void LogImage::put(Position at, Bytes frames) {
  frames_.resize((at - from_) * kLineBytes);
  frames_.insert(frames_.end(), frames.begin(), frames.end());
}

void LogImage::put_in_front(const LogImage& earlier) {
  const Bytes missing = Bytes(earlier.frames_).first((from_ - earlier.from_) * kLineBytes);
  frames_.insert(frames_.begin(), missing.begin(), missing.end());
  from_ = earlier.from_;
}

void LogImage::forget_before(Position head) {
  frames_.erase(frames_.begin(), frames_.begin() + static_cast<std::ptrdiff_t>((head - from_) * kLineBytes));
  from_ = head;
}

void LogImage::load(Address address, std::span<std::byte> into) {
  const Ring log = ring();
  const std::uint64_t bytes = log.capacity() * kLineBytes;
  const std::uint64_t offset = (address + bytes - log.address_of(from_)) % bytes;
  if (address - entry_.extent.address >= bytes || offset + into.size() > frames_.size())
    fail(Errc::corrupt, "the log of domain ", entry_.index, " needs a look by its owner");
  std::ranges::copy(Bytes(frames_).subspan(offset, into.size()), into.begin());
}

void LogImage::fence() {
  if (batch_ != nullptr) batch_->fence();
}

}  // namespace fablock::detail
