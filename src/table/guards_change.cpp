#include "table/guards_change.hpp"

#include "table/guard_call.hpp"

namespace fablock::detail {

Result<GuardsChange> GuardsChange::of(Guard& guard, OnSilence on_silence) {
  return attempt_call([&] { return GuardsChange(std::span(&guard, 1), on_silence); });
}

void GuardsChange::begin(const Guard& first, std::size_t guards, OnSilence on_silence) {
  if (Access::holding(first) == nullptr || Access::open_guard(first) == nullptr) return;
  Holding& holding = *Access::holding(first);
  const LifeGuards& life = *holding.tenure().guards;
  if (life.has_ended()) return;  // The change itself fails, and blames no newer guard.
  const bool may_meet_an_unlock = life.over_network && life.process->count_open() > guards;
  const bool may_be_refused = life.any_lost() || life.process->has_several_lives() ||
                              life.process->strays.any() ||
                              EarlierGuardsScope::any(holding.peer().platform());
  const bool may_span_stripes = guards > 1 && life.stripes_of_narrow_guards() != 0;  // [narrow-guards]
  if (!(may_meet_an_unlock || may_be_refused || may_span_stripes) || holding.peer().forked()) return;
  const Fence fence = Fence::of_process(holding.peer());
  const auto confirm = [&] {
    if (!may_meet_an_unlock) return fence.confirm(*holding.tenure().member, holding.entry().index);
    sending_ = fence.begin_long_change(*holding.tenure().member, holding.entry().index);
  };
  on_silence == OnSilence::give_up ? patiently(holding, confirm) : confirm();
}

}  // namespace fablock::detail
