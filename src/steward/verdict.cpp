#include "steward/verdict.hpp"

#include "platform/hash.hpp"

namespace fablock::detail {

Seal write_verdicts(AccessBatch& batch, const OfficeMap& map, Extent ring, const ParcelCover& parcel,
                    std::span<const RunVerdict> verdicts, std::vector<std::byte>& scratch) {
  scratch.resize(verdicts.size() * RunVerdict::kBytes);
  for (std::size_t run = 0; run < verdicts.size(); ++run)
    store_packed<RunVerdict::kBytes>(verdicts[run], &scratch[run * RunVerdict::kBytes]);
  for_each_piece(ring, parcel.first_verdict * RunVerdict::kBytes, scratch.size(),
                 [&](Address address, std::size_t offset, std::size_t size) {
                   std::memcpy(write_padded(batch, map, address, size).data(), &scratch[offset], size);
                 });
  Seal seal = seal_without_verdicts(parcel);
  seal.verdicts = parcel.runs;
  seal.verdicts_checksum = hash(std::span(scratch));
  return seal;
}

bool decode_verdicts(const Seal& seal, std::span<const std::byte> stored, std::span<RunVerdict> into) {
  if (seal.verdicts == 0) {
    std::ranges::fill(into, RunVerdict{RunVerdict::take_lock});
    return true;
  }
  if (stored.size() != into.size() * RunVerdict::kBytes) return false;
  if (hash(stored) != seal.verdicts_checksum) return false;  // [verdicts-checksum]
  for (std::size_t run = 0; run < into.size(); ++run) {
    into[run] = load_packed<RunVerdict, RunVerdict::kBytes>(stored.subspan(run * RunVerdict::kBytes));
    if (into[run].kind >= RunVerdict::in_doubt) return false;
  }
  return true;
}

}  // namespace fablock::detail
