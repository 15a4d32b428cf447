// The libFuzzer target:
//
//   F=-fsanitize=fuzzer-no-link,address,undefined
//   cmake -S . -B build-fuzz -G Ninja -DCMAKE_CXX_COMPILER=clang++ -DCMAKE_CXX_FLAGS="$F"
//   cmake --build build-fuzz --target server_fuzzer
//   TMPDIR=/dev/shm build-fuzz/bin/server_fuzzer -max_total_time=120
#include "tests/server/fuzz/feed.hpp"

using fablock::test::Feeder;

// Two bytes pick a good conversation and how much of it comes first, and the third how the stream is cut up.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static Feeder feeder;
  static const std::vector<Feeder::Bytes> examples = Feeder::examples();
  if (size < 3) return 0;
  Feeder::Bytes stream = examples[data[0] % examples.size()];
  stream.resize(std::min<std::size_t>(stream.size(), data[1]));
  fablock::detail::word::put_bytes(stream, std::as_bytes(std::span(data, size).subspan(3)));
  feeder.feed(stream, 1 + data[2] * data[2]);
  return 0;
}
