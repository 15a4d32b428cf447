#include "server/io/original_file.hpp"

#include <sys/stat.h>

#include "fabric/file/boot_stamp.hpp"
#include "server/core/recovery.hpp"
#include "server/core/state_machine.hpp"
#include "server/io/file_marks.hpp"
#include "server/io/threaded_loop.hpp"

namespace fablock::detail::server {
namespace {

// A store that is never started tells of nothing.
struct Deaf final : Store::Listener {
  void on_durable(Position /*last*/) override {}
  void on_checkpoint() override {}
  void on_fault() override {}
};

class StoredWords final : public Fabric {
 public:
  explicit StoredWords(const StripeView& stripe) : stripe_(stripe) {}

  void load(Address address, std::span<std::byte> into) override {
    if (address + into.size() > stripe_.label().spec.stripe_bytes) refuse();
    stripe_.words().read(address, into);
  }
  void store(Address /*address*/, std::span<const std::byte> /*bytes*/) override { refuse(); }
  void flush(Address /*address*/, std::size_t /*size*/) override {}
  void invalidate(Address /*address*/, std::size_t /*size*/) override {}
  void fence() override {}
  void complete() override {}

 private:
  static void refuse() {
    fail(Errc::invalid_argument, "a stopped server's file lends only reads of stripe 0");
  }

  const StripeView& stripe_;
};

// Damage can hide from the store that the file is a copy too. A salvage notes the fault, and a new home.
bool is_at_home(StripeFile& file) {
  const Area area(file.label(), 0);
  TwinRecord record(file.disk(), area.ledger_at(), area.seed());
  const std::optional<Ledger> ledger = load_ledger(record);
  return ledger && ledger->fault == 0 && ledger->home == file.medium().identity() &&
         !is_snapshot(file.medium());
}

// A snapshot of a volume has the file and the mark beside it from one moment. So if that mark has counted
// further, the file has gone back where it lies. A client may have condemned a snapshot's mark.
bool went_back_alone(StripeFile& file, const Testimony& marks) {
  struct stat mark {};
  if (!marks.beside || marks.beside->rank.count == CopyRank::kCondemned ||
      stat(marks.path.c_str(), &mark) != 0 || mark.st_dev != file.medium().status().st_dev)
    return false;
  const Area area(file.label(), 0);
  TwinRecord record(file.disk(), area.ledger_at(), area.seed());
  const Recovery found = recover(file.disk(), area, record, file.store_options());
  return CopyRank{found.ledger.restore, found.log_end()} < marks.beside->rank;
}

bool may_be_a_copy(StripeFile& file, const std::optional<Fault>& fault, const Testimony& marks) {
  return fault && (fault->kind == Fault::Kind::copied ||
                   (fault->kind == Fault::Kind::old_disk && !was_served_here(file.medium()) &&
                    !went_back_alone(file, marks)));
}

}  // namespace

void read_if_original(const std::string& path, const std::function<void(Fabric&, const PoolSpec&)>& read) {
  StripeFile file(path, 0, /*moved=*/false, 0);
  if (!is_at_home(file)) return;
  FileMarks marks(file, 0, std::nullopt, [] { return RestoredTo{}; });
  StoreOptions options = file.store_options();
  options.marks = &marks;
  ThreadedLoop loop;
  Deaf listener;
  Store store(loop, file.disk(), options, listener);
  if (!store.hard_state().empty() || file.label().mirrored) return;
  if (may_be_a_copy(file, store.fault(), marks.testimony())) return;
  for (const Entry& entry : store.take_unapplied()) store.apply(entry);
  if (store.view().state().access.restoring) return;
  StoredWords words(store.view());
  read(words, file.label().spec);
}

}  // namespace fablock::detail::server
