#include "server/core/gathering.hpp"

#include <algorithm>

namespace fablock::detail::server {
namespace {

bool all_are_at_hand(const std::vector<Request::Read>& reads, const Words& words) {
  words.prefetch(reads);
  for (const Request::Read& read : reads) {
    if (read.pinned || read.is_volatile) continue;
    for (Address page = read.address - read.address % kPageBytes; page < read.address + read.size;
         page += kPageBytes) {
      if (!words.is_at_hand(page)) return false;
    }
  }
  return true;
}

}  // namespace

bool Gathering::go_on(Request& request, const Words& words, VolatileLines& lines, LoadAllowance& allowance) {
  if (!begun_ && all_are_at_hand(request.reads, words)) return true;
  begun_ = true;
  for (; next_read_ < request.reads.size(); ++next_read_, bytes_of_it_ = 0) {
    const Request::Read& read = request.reads[next_read_];
    while (bytes_of_it_ < read.size) {
      const Address address = read.address + bytes_of_it_;
      const bool is_plain = !read.pinned && !read.is_volatile;
      if (is_plain && !words.is_at_hand(address)) {
        if (allowance.is_spent()) return false;
        allowance.note_load();
      }
      const std::size_t size = std::min(read.size - bytes_of_it_, kPageBytes - address % kPageBytes);
      const std::span into(word::extend(request.gathered, size), size);
      if (is_plain) words.read(address, into);
      if (read.is_volatile) lines.read(address, into);
      bytes_of_it_ += size;
    }
  }
  return true;
}

}  // namespace fablock::detail::server
