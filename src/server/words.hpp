// A stripe's memory. Any threads may use it at once, and only an aligned word is atomic.
#pragma once

#include "fabric/file/mapping.hpp"
#include "server/stripe_file.hpp"

namespace fablock::detail::word {

class Words {
 public:
  explicit Words(const StripeFile& file);

  // Fails unless the access lies in the stripe and the disk has room for it. Nothing can fail after this.
  void prepare(const Access& access) const;
  // Carries out prepared accesses in their order, and appends what they read.
  void apply(View accesses, Bytes& found) const;
  // As Pool::next_written(). Fails unless the range lies in the stripe.
  AddressRange next_written(AddressRange within) const;

  // Grows before each change, and reaches the disk no sooner than the words do.
  std::atomic_ref<std::uint64_t> position() const { return cell<std::uint64_t>(file_.position_at()); }

 private:
  template <class Unit>
  std::atomic_ref<Unit> cell(std::uint64_t offset) const {
    return std::atomic_ref(*reinterpret_cast<Unit*>(mapping_.data() + offset));
  }

  void require_inside(Address address, std::uint64_t size) const;
  template <class Span, class Visit>
  void for_each_unit(Address address, Span bytes, const Visit& visit) const;
  void write(Address address, View bytes) const;
  void read(Address address, std::span<std::byte> into) const;

  const StripeFile& file_;
  const Address start_;
  const Mapping mapping_;
};

}  // namespace fablock::detail::word
