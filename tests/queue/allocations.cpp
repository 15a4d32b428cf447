#include "allocations.hpp"

#include <malloc.h>

#include <cstdlib>
#include <new>

namespace {

thread_local constinit fablock::test::Allocations counted;

}  // namespace

fablock::test::Allocations fablock::test::allocations() { return counted; }

void* operator new(std::size_t bytes, const std::nothrow_t& /*tag*/) noexcept {
  ++counted.made;
  void* const block = std::malloc(bytes);
  counted.bytes_kept += static_cast<std::int64_t>(malloc_usable_size(block));
  return block;
}

void* operator new(std::size_t bytes) {
  void* const block = operator new(bytes, std::nothrow);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept {
  if (block != nullptr) ++counted.freed;
  counted.bytes_kept -= static_cast<std::int64_t>(malloc_usable_size(block));
  std::free(block);
}

void operator delete(void* block, std::size_t /*bytes*/) noexcept { operator delete(block); }
