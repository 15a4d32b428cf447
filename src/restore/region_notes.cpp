#include "restore/region_notes.hpp"

#include <cstring>

#include "fabric/locate.hpp"

namespace fablock::detail {
namespace {

enum class Action : std::uint64_t { recall = 1, keep, begin };

struct Request {
  Action action{};
  std::uint64_t table_id = 0;
  Floors floors{};
  std::uint64_t replaced = 0;
};

// If the request failed, a sentence follows.
struct Answer {
  Floors floors{};
  std::uint64_t complete = 0;
};

template <class Fields>
Fields take(std::span<const std::byte> bytes) {
  Fields fields;
  if (bytes.size() < sizeof fields) fail(Errc::refused, "a message about the notes is cut short");
  std::memcpy(&fields, bytes.data(), sizeof fields);
  return fields;
}

Recalled ask(Pool& pool, const Request& request) {
  Recalled recalled;
  for (const std::vector<std::byte>& bytes : ask_note_keepers(pool, std::as_bytes(std::span(&request, 1)))) {
    if (bytes.empty()) continue;
    const auto answer = take<Answer>(bytes);
    if (const auto why = std::span(bytes).subspan(sizeof answer); !why.empty())
      fail(Errc::system, "a server ",
           std::string_view(reinterpret_cast<const char*>(why.data()), why.size()));
    recalled = {recalled.floors.raised_to(answer.floors), recalled.complete || answer.complete != 0};
  }
  return recalled;
}

Recalled carry_out(NoteFiles& notes, const Request& request) {
  if (request.action == Action::keep) {
    notes.keep(request.table_id, request.floors);
  } else if (request.action == Action::begin) {
    notes.outdate(request.replaced);
    notes.begin(request.table_id, request.floors);
  } else if (request.action != Action::recall) {
    fail(Errc::refused, "knows no such request about the notes");
  }
  return notes.recall(request.table_id);
}

NoteKeeper keeper(const std::string& file, NoteFiles::Vouch vouch) {
  return [file, vouch](std::span<const std::byte> message) {
    const auto request = take<Request>(message);
    NoteFiles notes(file, vouch);
    const Result<Recalled> done = attempt([&] { return carry_out(notes, request); });
    const Answer answer = done ? Answer{done->floors, done->complete} : Answer{};
    const std::string_view why = done ? "" : done.error().what();
    std::vector<std::byte> bytes(sizeof answer + why.size());
    std::memcpy(bytes.data(), &answer, sizeof answer);
    std::ranges::copy(std::as_bytes(std::span(why)), bytes.begin() + sizeof answer);
    return bytes;
  };
}

}  // namespace

Recalled RegionNotes::recall(std::uint64_t table_id) {
  const Recalled here = here_.recall(table_id);
  const Recalled there = ask(pool_, {Action::recall, table_id});
  return {here.floors.raised_to(there.floors), here.complete || there.complete};
}

void RegionNotes::keep(std::uint64_t table_id, const Floors& floors) {
  here_.keep(table_id, floors);
  ask(pool_, {Action::keep, table_id, floors});
}

void RegionNotes::begin(std::uint64_t table_id, const Floors& floors, std::uint64_t replaced) {
  here_.outdate(replaced);
  ask(pool_, {Action::begin, table_id, floors, replaced});
}

NoteKeeper lone_note_keeper(const std::string& file) {
  NoteFiles(file).link();
  return keeper(file, NoteFiles::Vouch::yes);
}

NoteKeeper mirror_note_keeper(const std::string& file) {
  NoteFiles(file).outdate(0);
  return keeper(file, NoteFiles::Vouch::no);
}

}  // namespace fablock::detail
