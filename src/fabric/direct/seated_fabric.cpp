#include "fabric/direct/seated_fabric.hpp"

#include <pthread.h>

#include <cstring>
#include <set>

#include "fabric/file/holes.hpp"
#include "fabric/lines.hpp"
#include "fabric/processor.hpp"
#include "fabric/rseq/sequence.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

// Of the whole process, because a life may be revoked through another Pool than the one that attached it.
struct Seated {
  std::mutex mutex;
  std::set<const SeatedFabric*> fabrics;
};

Seated& seated() {
  static Seated* const only = [] {
    pthread_atfork([] { seated().mutex.lock(); }, [] { seated().mutex.unlock(); },
                   [] {
                     seated().fabrics.clear();
                     seated().mutex.unlock();
                   });
    return new Seated;
  }();
  return *only;
}

// Before any thread can fork.
[[maybe_unused]] const auto& made_at_load = seated();

thread_local constinit OpenStores::Need need = OpenStores::Need::ordinary;

class StoreUnderWay {
 public:
  explicit StoreUnderWay(std::atomic<std::uint32_t>& count) : count_(count) { ++count_; }
  StoreUnderWay(const StoreUnderWay&) = delete;
  ~StoreUnderWay() { --count_; }

 private:
  std::atomic<std::uint32_t>& count_;
};

void flush_now(std::span<const std::byte> bytes) {
  processor_flush(bytes);
  processor_fence();
}

}  // namespace

SeatedFabric::SeatedFabric(const PoolFile& file, const HostBoard& board, Seat seat, Life life,
                           std::unique_ptr<Presence> presence)
    : DirectFabric(file),
      file_(file),
      board_(board),
      seat_(seat),
      life_(life),
      presence_(std::move(presence)) {
  const std::scoped_lock lock(seated().mutex);
  seated().fabrics.insert(this);
}

SeatedFabric::~SeatedFabric() {
  if (fork_check_.forked()) return;
  if (!is_repair_life()) std::ignore = attempt([&] { board_.detach(seat_, life_); });
  const std::scoped_lock lock(seated().mutex);
  seated().fabrics.erase(this);
}

void SeatedFabric::store(Address address, std::span<const std::byte> bytes) {
  reach(address, bytes.size());
  const StoreUnderWay under_way(stores_under_way_);
  if (is_repair_life()) {
    for_each_part<kLineBytes>(address, bytes, [&](Address line, std::size_t offset, auto part) {
      if (!closed()) store_for_repair(line, place_of(line + offset), part);
    });
  } else {
    for_each_part<OpenStores::kMostBytes>(address, bytes, [&](Address unit, std::size_t offset, auto part) {
      store_some(std::array{Post{unit + offset, part}});
    });
  }
  file_.count_write(seat_);
}

void SeatedFabric::post_all(std::span<const Post> posts) {
  const auto is_large = [](const Post& post) { return post.bytes.size() > OpenStores::kMostBytes; };
  if (is_repair_life() || std::ranges::any_of(posts, is_large)) return DirectFabric::post_all(posts);
  for (const Post& post : posts) reach(post.address, post.bytes.size());
  const StoreUnderWay under_way(stores_under_way_);
  while (!posts.empty()) posts = posts.subspan(store_some(posts));
  file_.count_write(seat_);
}

// The flush and the fence are inside, so nothing is left on its way to the memory when the notes and the
// count say so. All the notes come first, since taking one waits for earlier stores as a fence does.
std::size_t SeatedFabric::store_some(std::span<const Post> posts) {
  if (closed()) return posts.size();
  OpenStores::Notes notes(board_.open_stores(seat_), need);
  std::size_t noted = 0;
  while (noted < posts.size() && notes.add(posts[noted].address, posts[noted].bytes.size())) ++noted;
  for (const Post& post : posts.first(noted)) processor_store(place_of(post.address), post.bytes);
  for (const Post& post : posts.first(noted)) processor_flush({place_of(post.address), post.bytes.size()});
  processor_fence();
  return noted;
}

void SeatedFabric::store_for_repair(Address line, std::byte* to, std::span<const std::byte> part) {
  const bool whole_words = (reinterpret_cast<std::uintptr_t>(to) | part.size()) % kWordBytes == 0;
  const bool in_sequences = whole_words && has_sequences();
  const OpenStores::Note note(board_.open_stores(seat_), line,
                              in_sequences ? gettid() : OpenStores::kNoSequence);
  if (board_.read(HostBoard::Stage::requested, seat_).life >= life_) {
    closed_ = true;
    return;
  }
  in_sequences ? store_until_closed(to, part) : processor_store(to, part);
  flush_now({to, part.size()});
}

// The gate also changes for a request that names an earlier life.
void SeatedFabric::store_until_closed(std::byte* to, std::span<const std::byte> words) {
  const RevocationWord& gate = board_.request_here(seat_);
  for (std::size_t done = 0; done < words.size();) {
    const std::uint64_t open = gate;
    if (closed()) return;
    std::uint64_t word = 0;
    std::memcpy(&word, &words[done], kWordBytes);
    if (store_while_open(gate, open, reinterpret_cast<std::uint64_t*>(to + done), word)) done += kWordBytes;
  }
}

// Each store has flushed itself.
void SeatedFabric::flush(Address address, std::size_t size) { offset_of(address, size); }

// A process is not seen to exit while it is in a system call.
void SeatedFabric::discard(Address address, std::uint64_t size) {
  fork_check_.require_same_process();
  require_inside(file_.spec().size(), address, size);
  discard_in(file_.medium(), *this, {address, address + size}, [&](AddressRange pages) {
    const StoreUnderWay under_way(stores_under_way_);
    return closed() || file_.punch(pages);
  });
}

void SeatedFabric::expedite() { need = OpenStores::Need::urgent; }

bool SeatedFabric::quiet(const PoolFile& file, Seat seat, Life through) {
  const std::scoped_lock lock(seated().mutex);
  return std::ranges::none_of(seated().fabrics, [&](const SeatedFabric* one) {
    return !one->fork_check_.forked() && one->file_.label().id == file.label().id && one->seat_ == seat &&
           one->life_ <= through && one->stores_under_way_ != 0;
  });
}

// A store that begins now finds its fabric closed. A repair life's counts against its peer's presence.
void SeatedFabric::withdraw_from(const PoolFile& file) {
  const std::scoped_lock lock(seated().mutex);
  std::vector<const SeatedFabric*> lost;
  std::ranges::copy_if(seated().fabrics, std::back_inserter(lost),
                       [&](const SeatedFabric* one) { return &one->file_ == &file; });
  if (std::ranges::any_of(lost, [](const SeatedFabric* one) { return one->stores_under_way_ != 0; })) return;
  for (const SeatedFabric* const one : lost) {
    if (one->presence_) one->presence_->withdraw();
  }
}

bool SeatedFabric::is_here(const PoolFile& file, Seat seat, Life life) {
  const std::scoped_lock lock(seated().mutex);
  return std::ranges::any_of(seated().fabrics, [&](const SeatedFabric* one) {
    return !one->fork_check_.forked() && one->file_.label().id == file.label().id && one->seat_ == seat &&
           one->life_ == life;
  });
}

void SeatedFabric::complete() {
  DirectFabric::complete();
  file_.prepare_to_confirm(need == OpenStores::Need::urgent);
}

void SeatedFabric::check_access() {
  if (file_.mapping().lost()) file_.mapping().fail_lost(Errc::revoked);
  if (closed()) fail(Errc::revoked, "life ", life_, " of seat ", seat_, " is revoked");
  file_.require_present(Errc::revoked);
}

bool SeatedFabric::closed() {
  if (board_.closed_here(seat_, life_) || file_.mapping().lost()) closed_ = true;
  return closed_;
}

}  // namespace fablock::detail
