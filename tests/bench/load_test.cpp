#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "load/plan.hpp"
#include "platform/fail.hpp"

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;
using boost::replace_all_copy;
using testing::HasSubstr;

const std::string kHeader = "at_us,peer,op,domains,bytes,hold_us\n";
const std::string kClean = kHeader +
                           "0,0,append,a,64,0\n"
                           "1.5,3,append,b/c+a,8,100\n"
                           "2,1,read,a,16,0\n"
                           "7,3,pause,,0,80000\n"
                           "9,1,kill,,0,0\n";

std::string refusal(const std::string& text) {
  const Result<Trace> trace = detail::attempt([&] { return parse_trace(text, 8); });
  return trace.is(Errc::invalid_argument) ? trace.error().what() : "accepted";
}

TEST(Trace, IsReadFieldByField) {
  const Trace trace = parse_trace(kClean);
  EXPECT_THAT(trace.names, testing::ElementsAre("a", "b/c"));
  EXPECT_THAT(trace.domain_lists, testing::ElementsAre(0, 1, 0, 0));
  ASSERT_EQ(trace.requests.size(), 3);
  EXPECT_EQ(trace.requests[1], (Request{1500ns, 3, Action::append, Kind::plain, 1, 2, 8, 100us}));
  EXPECT_EQ(trace.requests[2].action, Action::read);
  EXPECT_THAT(trace.faults, testing::ElementsAre(TimedFault{7us, 3, Fault::pause, 80ms},
                                                 TimedFault{9us, 1, Fault::kill, 0ms}));
  EXPECT_EQ(trace.peers, 4);
}

TEST(Trace, AsPeopleSaveItReadsLikeACleanOne) {
  const std::string quoted =
      '"' + replace_all_copy(replace_all_copy(kClean, ",", "\",\""), "\n", "\"\n\"") + '"';
  for (const std::string& text : {
           "\xEF\xBB\xBF" + kClean,
           replace_all_copy(kClean, "\n", "\r\n"),
           replace_all_copy(kClean, "\n", "\r"),
           replace_all_copy("\n" + kClean, "\n", "\n \n,,,,,\n"),
           "# recorded on Monday\n" + kClean,
           kClean.substr(0, kClean.size() - 1),
           replace_all_copy(kClean, ",", " , "),
           replace_all_copy(kClean, ",", ";"),
           replace_all_copy(kClean, ",", "\t"),
           replace_all_copy(kClean, "\n", ",,\n"),
           replace_all_copy(kClean, "\n", ",note\n"),
           replace_all_copy(kClean, "+", " + "),
           replace_all_copy(kClean, "append", "Append"),
           replace_all_copy(kClean, "at_us", "AT_US"),
           replace_all_copy(kClean, "80000", "8E+04"),
           replace_all_copy(kClean, ",64,", ",64.0,"),
           replace_all_copy(kClean, "kill,,0,0", "kill"),
           quoted,
       }) {
    EXPECT_EQ(parse_trace(text), parse_trace(kClean)) << text;
  }
}

TEST(Trace, ThatIsWrongIsRefusedByLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> rows{
      {"soon,0,append,a,1,0", "at_us is 'soon'"},
      {"#REF!,0,append,a,1,0", "at_us is '#REF!'"},
      {"nan,0,append,a,1,0", "at_us is 'nan'"},
      {"4,0,append,a,1,0", "before the row above"},
      {"10,8,append,a,1,0", "peer is '8', not a plain number from 0 to 7"},
      {"10,0,write,a,1,0", "op is 'write'"},
      {"10,0,append,,1,0", "the domain ''"},
      {"10,0,append,a b,1,0", "the domain 'a b'"},
      {"10,0,append," + std::string(49, 'x') + ",1,0", "1 to 48 characters"},
      {"10,0,append,a+a,1,0", "'a' twice"},
      {"10,0,append,a,1.5,0", "bytes is '1.5', not whole"},
      {"10,0,append,a,\"1,024\",0", "bytes is '1,024'"},
      {"10,0,append,a,1,024,0", "it has 7 fields"},
      {"10,0,append,a,1,-5", "hold_us is '-5'"},
      {"10,0,append,a", "bytes is ''"},
      {"10,0,pause", "hold_us is ''"},
      {"10,0,kill,a,0,0", "domains must be empty"},
  };
  for (const auto& [row, cause] : rows) {
    EXPECT_THAT(refusal(kClean + row), testing::AllOf(HasSubstr("line 7: "), HasSubstr(cause)));
  }
  EXPECT_THAT(refusal(""), HasSubstr("empty"));
  EXPECT_THAT(refusal(kHeader), HasSubstr("no append, read or truncate"));
  EXPECT_THAT(refusal(kClean.substr(kHeader.size())), HasSubstr("line 1: the header lacks at_us"));
  EXPECT_THAT(refusal(std::string("a\0t\0", 4)), HasSubstr("not UTF-8"));
}

TEST(Trace, ThatIsMangledIsRefusedOrMakesSense) {
  constexpr std::string_view kLetters = "0123456789,,,;\t\"+-.e \r\n#\\ab\xFF";
  int accepted = 0;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    Random random{seed};
    std::string text = kClean;
    for (std::uint64_t edits = 1 + random.below(4); edits > 0; --edits) {
      const char letter =
          random.below(4) == 0 ? static_cast<char>(random.next()) : kLetters[random.below(kLetters.size())];
      text.replace(random.below(text.size()), random.below(3), random.below(3), letter);
    }
    const Result<Trace> trace = detail::attempt([&] { return parse_trace(text, 8); });
    ASSERT_TRUE(trace || trace.is(Errc::invalid_argument)) << "seed " << seed;
    if (!trace) continue;
    ++accepted;
    ASSERT_TRUE(std::ranges::is_sorted(trace->requests, {}, &Request::at)) << "seed " << seed;
    for (const Request& request : trace->requests) {
      ASSERT_LT(request.peer, 8) << "seed " << seed;
      ASSERT_GE(std::min(request.at, request.hold), 0ns) << "seed " << seed;
      ASSERT_LE(request.first_domain + request.domain_count, trace->domain_lists.size()) << "seed " << seed;
    }
  }
  EXPECT_GT(accepted, 100);
}

TEST(Arrivals, HaveTheHeadlineRateAndSkew) {
  const Plan plan(Settings{});
  double all = 0;
  double hottest = 0;
  for (std::uint32_t peer = 0; peer < 64; ++peer) {
    Arrivals arrivals(plan, peer, 0);
    while (const std::optional<Request> request = arrivals.next()) {
      ++all;
      hottest += plan.domains(*request)[0] == 0 ? 1 : 0;
    }
  }
  EXPECT_NEAR(all, 400'000, 2500);
  EXPECT_NEAR(hottest / all, 0.108, 0.002);
}

TEST(Arrivals, ComeTwiceAsFastInTheDoubledSecondsAlone) {
  const Plan plan(Settings{.peers = 2, .rate = 40'000, .seconds = 4, .doubled = {1, 3}});
  std::array<double, 4> in_second{};
  Arrivals arrivals(plan, 0, 0);
  while (const std::optional<Request> request = arrivals.next()) ++in_second.at(request->at / 1s);
  for (const int second : {0, 3}) EXPECT_NEAR(in_second.at(second), 20'000, 1000);
  for (const int second : {1, 2}) EXPECT_NEAR(in_second.at(second), 40'000, 1000);
  EXPECT_THROW(Plan(Settings{.seconds = 4, .doubled = {3, 5}}), Error);
}

TEST(Arrivals, OfARestartedPeerAreThoseThatItWouldHaveHad) {
  const Plan plan(Settings{.rate = 6400, .seconds = 4});
  Arrivals whole(plan, 5, 0);
  Arrivals rest(plan, 5, 0, 2500ms);
  while (const std::optional<Request> request = whole.next()) {
    if (request->at < 2500ms) continue;
    ASSERT_EQ(rest.next(), request);
  }
  EXPECT_EQ(rest.next(), std::nullopt);
}

}  // namespace
}  // namespace fablock::bench
