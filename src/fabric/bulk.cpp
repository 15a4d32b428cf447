#include "fabric/bulk.hpp"

#include "fabric/file/bulk_file.hpp"
#include "fabric/file/file_pool.hpp"

namespace fablock::detail {
namespace {

// Every load of data is fresh and every store lands at once, so data needs no flush and no invalidation. The
// table's lines go through the back end.
class BulkFabric final : public Fabric {
 public:
  BulkFabric(const PoolFile& file, std::unique_ptr<Fabric> under)
      : spec_(file.spec()), file_(file.medium()), under_(std::move(under)) {}

  void load(Address address, std::span<std::byte> into) override {
    if (!is_data(address, into.size())) return under_->load(address, into);
    file_.read(kRegionOffset + address, into);
    if (may_have_torn_words(address, into)) {
      under_->invalidate(address, into.size());
      under_->fence();
      under_->load(address, into);
    }
    under_->complete();  // It fails if the file has been replaced.
  }

  void store(Address address, std::span<const std::byte> bytes) override {
    if (!is_data(address, bytes.size())) return under_->store(address, bytes);
    under_->store(address, {});  // It fails for an observer.
    file_.write(kRegionOffset + address, bytes);
  }

  void flush(Address address, std::size_t size) override {
    if (!is_data(address, size)) under_->flush(address, size);
  }
  void invalidate(Address address, std::size_t size) override {
    if (!is_data(address, size)) under_->invalidate(address, size);
  }
  void discard(Address address, std::uint64_t size) override {
    under_->discard(address, size);
    under_->fence();
  }
  void fence() override { under_->fence(); }
  void complete() override { under_->complete(); }
  void secure(Address line) override { under_->secure(line); }
  void reserve(Address address, std::size_t size) override { under_->reserve(address, size); }

 private:
  // A system call need not copy a word whole. Long loads are of rows, which have checksums.
  bool may_have_torn_words(Address address, std::span<const std::byte> loaded) const {
    std::array<std::byte, 4096> page;
    if (loaded.size() > page.size()) return false;
    const std::span again = std::span(page).first(loaded.size());
    file_.read(kRegionOffset + address, again);
    return !std::ranges::equal(again, loaded);
  }

  bool is_data(Address address, std::size_t size) const {
    return address < spec_.size() && !spec_.is_table(address) &&
           size <= spec_.stripe_bytes - address % spec_.stripe_bytes;
  }

  const PoolSpec spec_;
  BulkFile file_;
  const std::unique_ptr<Fabric> under_;
};

}  // namespace

// On any other file system, only the mapping may show what peers have stored.
std::unique_ptr<Fabric> in_bulk(const Pool& pool, std::unique_ptr<Fabric> seatless) {
  const auto* const mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped == nullptr) return seatless;
  const Medium& medium = mapped->file().medium();
  if (medium.is_device() || !(medium.in_memory() || medium.on_local_disk())) return seatless;
  return std::make_unique<BulkFabric>(mapped->file(), std::move(seatless));
}

}  // namespace fablock::detail
