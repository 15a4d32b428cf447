// A restore that is cut short while it mends a dataset, and then run again.
#include "tests/dataset/ids.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using detail::Address;
using detail::Fabric;

// Its administrators can flush so many times. Whatever they have stored but not flushed is then lost.
class DyingPool final : public detail::Pool {
 public:
  DyingPool(Pool& inner, int flushes) : inner_(inner), flushes_(flushes) {}

  const detail::PoolSpec& spec() const override { return inner_.spec(); }
  detail::Costs costs() const override { return inner_.costs(); }
  std::unique_ptr<Fabric> attach(detail::Seat seat, detail::Life life) override {
    return inner_.attach(seat, life);
  }
  std::unique_ptr<Fabric> observe() override { return inner_.observe(); }
  std::unique_ptr<Fabric> administer() override {
    return std::make_unique<Dying>(inner_.administer(), flushes_);
  }
  void revoke(detail::Seat seat, detail::Revocation revocation) override { inner_.revoke(seat, revocation); }
  void read_revocations(detail::Seat first, std::span<detail::Revocation> into) override {
    inner_.read_revocations(first, into);
  }

 private:
  class Dying final : public Fabric {
   public:
    Dying(std::unique_ptr<Fabric> inner, std::atomic<int>& flushes)
        : inner_(std::move(inner)), flushes_(flushes) {}

    void load(Address address, std::span<std::byte> into) override { inner_->load(address, into); }
    void store(Address address, Bytes bytes) override { inner_->store(address, bytes); }
    void flush(Address address, std::size_t size) override {
      if (--flushes_ < 0) {
        inner_->complete();
        detail::fail(Errc::unavailable, "cut short");
      }
      inner_->flush(address, size);
    }
    void invalidate(Address address, std::size_t size) override { inner_->invalidate(address, size); }
    void fence() override { inner_->fence(); }
    void complete() override { inner_->complete(); }

   private:
    std::unique_ptr<Fabric> inner_;
    std::atomic<int>& flushes_;
  };

  Pool& inner_;
  std::atomic<int> flushes_;
};

bool restore_is_cut_short(Rig& rig, int flushes) {
  const Result<> restored = detail::attempt([&] {
    detail::restore_file(rig.path(), {}, [&](detail::Pool& pool) {
      DyingPool dying(pool, flushes);
      restore_table(detail::system_platform(), dying, rig.notes, {});
    });
  });
  if (!restored.is(Errc::unavailable)) restored.value();
  return !restored;
}

TEST(DatasetRestore, ThatIsCutShortAnywhereAndRunAgainKeepsWhatAWholeOneKeeps) {
  constexpr std::uint64_t kSize = 16 << 10;
  int damaging = 0, cuts = 0;
  for (std::uint64_t line = 0; line < kSize; line += 13 * detail::kLineBytes) {
    Rig rig;
    const auto events = [&] { return samples(rig.open(), kSize); };
    sim::SampleId next = 0;
    for (const sim::SampleId count : {100, 1, 150, 1, 70, 2, 1})
      append_samples(events(), std::exchange(next, next + count), count).value();
    for (const unsigned bit : {9, 20}) rig.flip(rig.entry("events").extent.address + line, bit);
    if (rig.faults().empty()) continue;
    ++damaging;
    const Rig::Copy damaged = rig.copy_stripe();
    rig.restore();
    const Ids kept = ids_in(events());
    for (int flushes = 0; !HasFailure(); ++flushes, ++cuts) {
      SCOPED_TRACE(detail::text("line ", line, ", after ", flushes, " flushes"));
      rig.put_back(damaged);
      rig.notes.floors.clear();
      if (!restore_is_cut_short(rig, flushes)) break;
      rig.restore();
      EXPECT_THAT(rig.faults(), testing::IsEmpty());
      EXPECT_EQ(ids_in(events()), kept);
    }
  }
  EXPECT_GE(damaging, 3);
  EXPECT_GT(cuts, 10 * damaging);
}

}  // namespace
}  // namespace fablock::test
