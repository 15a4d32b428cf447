#include "sim/memory.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace fablock::sim {
namespace {

// Calls `visit(line, offset in the line, offset in the range, bytes)` for each line of a range.
template <class Visit>
void for_each_piece(Address address, std::size_t size, Visit visit) {
  for (std::size_t done = 0; done < size;) {
    const std::size_t offset = (address + done) % kLineBytes;
    const std::size_t bytes = std::min(size - done, kLineBytes - offset);
    visit(address + done - offset, offset, done, bytes);
    done += bytes;
  }
}

void copy_words(detail::WordMask words, const Line& from, Line& into) {
  if (words == detail::kAllWords) {
    into = from;
    return;
  }
  for (std::size_t word = 0; word < into.size(); ++word) {
    if ((words >> word & 1U) != 0) into[word] = from[word];
  }
}

}  // namespace

Memory::Memory(const detail::PoolSpec& spec, std::uint64_t seed, bool sparse)
    : spec_(spec), seed_(seed), sparse_(sparse), folders_((spec.size() + kFolderBytes - 1) / kFolderBytes) {}

Line Memory::read(Address line) const {
  const Line* written = find(line);
  return written != nullptr ? *written : garbage(line);
}

void Memory::read(Address line, detail::WordMask words, Line& into) const {
  copy_words(words, read(line), into);
}

void Memory::write(Address line, const Line& contents, detail::WordMask words) {
  copy_words(words, contents, page_for_writing(line).lines[line % kPageBytes / kLineBytes]);
}

void Memory::for_each_page(const std::function<void(Address, std::span<const Line>)>& visit) const {
  for (std::uint64_t folder = 0; folder < folders_.size(); ++folder) {
    for (std::uint64_t page = 0; folders_[folder] && page < kFolderPages; ++page) {
      const std::unique_ptr<Page>& written = (*folders_[folder])[page];
      if (written) visit(folder * kFolderBytes + page * kPageBytes, written->lines);
    }
  }
}

void Memory::forget(Address address, std::uint64_t size) {
  for (std::uint64_t page = (address + kPageBytes - 1) / kPageBytes; page < (address + size) / kPageBytes;
       ++page) {
    if (Folder* folder = folders_.at(page / kFolderPages).get()) (*folder)[page % kFolderPages].reset();
  }
}

void Memory::load(Address address, std::span<std::byte> into) {
  for_each_piece(address, into.size(),
                 [&](Address line, std::size_t offset, std::size_t done, std::size_t bytes) {
                   const Line contents = read(line);
                   std::memcpy(&into[done], &std::as_bytes(std::span(contents))[offset], bytes);
                 });
}

void Memory::store(Address address, std::span<const std::byte> bytes) {
  for_each_piece(address, bytes.size(),
                 [&](Address line, std::size_t offset, std::size_t done, std::size_t size) {
                   Line contents = read(line);
                   std::memcpy(&std::as_writable_bytes(std::span(contents))[offset], &bytes[done], size);
                   write(line, contents);
                 });
}

void Memory::discard(Address address, std::uint64_t size) {
  for (const Address end = address + size; address < end;) {
    const std::uint64_t unit = sparse_ && !folders_.at(address / kFolderBytes) ? kFolderBytes : kPageBytes;
    const std::uint64_t piece = std::min(end - address, unit - address % unit);
    if (!sparse_ && piece == kPageBytes && find(address) == nullptr) {
      place_of(address) = std::make_unique<Page>();
    } else if (!sparse_ || find(address) != nullptr) {
      Fabric::discard(address, piece);
    }
    address += piece;
  }
}

Line Memory::garbage(Address line) const {
  if (sparse_ && !spec_.is_table(line)) return {};
  Line contents;
  for (std::uint64_t& word : contents) {
    word = (seed_ + ++line) * 0x9E3779B97F4A7C15;
    word ^= word >> 29;
  }
  return contents;
}

std::unique_ptr<Memory::Page>& Memory::place_of(Address address) {
  std::unique_ptr<Folder>& folder = folders_.at(address / kFolderBytes);
  if (!folder) folder = std::make_unique<Folder>();
  return (*folder)[address / kPageBytes % kFolderPages];
}

Memory::Page& Memory::page_for_writing(Address address) {
  std::unique_ptr<Page>& page = place_of(address);
  if (!page) {
    page = std::make_unique_for_overwrite<Page>();
    Address line = address - address % kPageBytes;
    for (Line& contents : page->lines) contents = garbage(std::exchange(line, line + kLineBytes));
  }
  return *page;
}

}  // namespace fablock::sim
