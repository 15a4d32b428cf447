// A refusal costs only its row, and says what is wrong.
#include "tests/submit/serving.hpp"

namespace fablock::test {
namespace {

TEST(Refusals, RefusedAppendClearsDirty) {
  Scene scene(1, table_with_offers());
  const Peer& ann = scene.join();
  const Column plain(ann.table.domain("plain", kPage).value(), OnDirty::mark_clean);
  const std::array both{Column(ann.table.domain("rows", kPage).value(), OnDirty::mark_clean), plain};
  const std::array rows{bytes("row"), bytes("row")};
  const std::array<std::function<Receipt()>, 4> calls{
      [&] { return plain.append(rows[0]); }, [&] { return plain.submit(rows[0])->wait().value(); },
      [&] { return append_all(both, rows); }, [&] { return submit_all(both, rows)->wait().value(); }};
  for (const auto& call : calls) {
    Guard writer = plain.domain().lock().value();
    writer.write(0, bytes("half a change")).value();
    writer.mark_dirty();
    writer.unlock().value();
    EXPECT_TRUE(call().is(Errc::invalid_argument));
    EXPECT_TRUE(plain.domain().lock()->dirty());
  }
  EXPECT_FALSE(flush(ann.table));
}

}  // namespace
}  // namespace fablock::test
