#include "load/trace.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/tokenizer.hpp>
#include <charconv>
#include <cmath>
#include <fstream>
#include <unordered_map>

#include "catalogue/catalogue.hpp"
#include "fablock/column.hpp"
#include "platform/fail.hpp"

namespace fablock::bench {
namespace {

enum Field : std::uint8_t { kAt, kPeer, kOp, kDomains, kBytes, kHold };
constexpr std::array<std::string_view, 6> kHeader{"at_us", "peer", "op", "domains", "bytes", "hold_us"};
constexpr std::array<std::string_view, 3> kActionNames{"append", "read", "truncate"};
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::uint64_t kLongestMicroseconds = 86'400'000'000;  // A day.

template <class... Parts>
[[noreturn]] void refuse(const Parts&... parts) {
  detail::fail(Errc::invalid_argument, parts...);
}

// Short and printable, whatever the file holds.
std::string shown(std::string_view text) {
  std::string start(text.substr(0, 60));
  std::ranges::replace_if(
      start, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return detail::text("'", start, text.size() > start.size() ? "...'" : "'");
}

// No field can hold a semicolon or a tab, so these separate fields as a comma does.
std::vector<std::string> split_fields(const std::string& line) {
  using Separator = boost::escaped_list_separator<char>;
  const boost::tokenizer<Separator> tokens(line, Separator("", ",;\t", "\""));
  std::vector<std::string> fields(tokens.begin(), tokens.end());
  for (std::string& field : fields) boost::trim(field);
  while (!fields.empty() && fields.back().empty()) fields.pop_back();
  return fields;
}

class Parser {
 public:
  explicit Parser(std::uint32_t most_peers) : most_peers_(most_peers) {}

  void add_line(const std::string& line) {
    fields_ = split_fields(line);
    if (fields_.empty() || fields_[0].starts_with("# ")) return;
    if (width_ == 0) return read_header(line);
    if (fields_.size() > width_) refuse("it has ", fields_.size(), " fields, and the header has ", width_);
    fields_.resize(width_);
    read_row();
  }

  Trace finish() {
    if (width_ == 0) refuse("it is empty");
    if (trace_.requests.empty()) refuse("it has no append, read or truncate");
    return std::move(trace_);
  }

 private:
  void read_header(const std::string& line) {
    if (line.find('\0') != std::string::npos) refuse("this is not UTF-8 text; save the trace as UTF-8 CSV");
    for (std::string& title : fields_) boost::to_lower(title);
    for (std::size_t column = 0; column < kHeader.size(); ++column) {
      const auto count = std::ranges::count(fields_, kHeader[column]);
      if (count != 1) {
        refuse("the header ", count == 0 ? "lacks " : "repeats ", kHeader[column],
               "; it should be at_us,peer,op,domains,bytes,hold_us and is ", shown(line));
      }
      places_[column] = std::ranges::find(fields_, kHeader[column]) - fields_.begin();
    }
    width_ = fields_.size();
  }

  void read_row() {
    const Duration at = microseconds(kAt);
    if (at < trace_.length) refuse("at_us ", shown(field(kAt)), " is before the row above; sort by at_us");
    trace_.length = at;
    const std::uint32_t peer = whole(kPeer, most_peers_ - 1);
    trace_.peers = std::max(trace_.peers, peer + 1);

    const std::string op = boost::to_lower_copy(field(kOp));
    const Duration hold = field(kHold).empty() && op != "pause" ? Duration{} : microseconds(kHold);
    if (const auto* action = std::ranges::find(kActionNames, op); action != kActionNames.end()) {
      Request request{
          .at = at, .peer = peer, .action = static_cast<Action>(action - kActionNames.begin()), .hold = hold};
      read_domains(request);
      if (request.action != Action::truncate) {
        request.bytes = whole(kBytes, kMaxRowBytes);
      } else if (!field(kBytes).empty() && whole(kBytes, kMaxRowBytes) != 0) {
        refuse("bytes must be 0 or empty for truncate, which drops all the rows that have been checked");
      }
      trace_.requests.push_back(request);
    } else {
      trace_.faults.push_back({at, peer, fault(op), hold});
      if (!field(kDomains).empty()) refuse("domains must be empty for ", op);
    }
  }

  static Fault fault(const std::string& op) {
    if (op == "kill") return Fault::kill;
    if (op == "pause") return Fault::pause;
    if (op == "restart") return Fault::restart;
    refuse("op is ", shown(op), ", not append, read, truncate, kill, pause or restart");
  }

  void read_domains(Request& request) {
    std::vector<std::string> names;
    boost::split(names, field(kDomains), [](char letter) { return letter == '+'; });
    if (names.size() > kMaxColumnsPerRow) refuse("a row has at most ", kMaxColumnsPerRow, " domains");
    std::vector<std::uint32_t>& lists = trace_.domain_lists;
    request.first_domain = lists.size();
    request.domain_count = names.size();
    for (std::string& name : names) {
      boost::trim(name);
      const std::uint32_t number = number_of(name);
      if (std::find(lists.begin() + request.first_domain, lists.end(), number) != lists.end()) {
        refuse("domains names ", shown(name), " twice");
      }
      lists.push_back(number);
    }
  }

  std::uint32_t number_of(const std::string& name) {
    const auto [known, added] = numbers_.try_emplace(name, trace_.names.size());
    if (!added) return known->second;
    if (!detail::attempt([&] { detail::check_name(name); })) {
      refuse("the domain ", shown(name), " is not 1 to ", kMaxNameLength, " characters from A-Za-z0-9_./-");
    }
    if (trace_.names.size() == kMaxDomains) refuse("a table has at most ", kMaxDomains, " domains");
    trace_.names.push_back(name);
    return known->second;
  }

  const std::string& field(Field column) const { return fields_[places_[column]]; }

  double number(Field column, std::uint64_t most) const {
    const std::string& text = field(column);
    const char* const last = text.data() + text.size();
    double value = 0;
    const auto [end, error] = std::from_chars(text.data() + (text.starts_with('+') ? 1 : 0), last, value);
    if (error != std::errc{} || end != last || !(value >= 0 && value <= static_cast<double>(most))) {
      refuse(kHeader[column], " is ", shown(text), ", not a plain number from 0 to ", most);
    }
    return value;
  }

  std::uint32_t whole(Field column, std::uint64_t most) const {
    const double value = number(column, most);
    if (value != std::floor(value)) refuse(kHeader[column], " is ", shown(field(column)), ", not whole");
    return static_cast<std::uint32_t>(value);
  }

  Duration microseconds(Field column) const {
    return Duration(std::llround(number(column, kLongestMicroseconds) * 1000));
  }

  std::uint32_t most_peers_;
  std::size_t width_ = 0;  // 0 until the header has been read.
  std::array<std::size_t, kHeader.size()> places_{};
  std::vector<std::string> fields_;
  std::unordered_map<std::string, std::uint32_t> numbers_;
  Trace trace_;
};

}  // namespace

Trace parse_trace(std::string_view text, std::uint32_t most_peers) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  Parser parser(most_peers);
  for (std::size_t line = 1; !text.empty(); ++line) {
    const std::size_t end = std::min(text.find_first_of("\r\n"), text.size());
    const Result<> added = detail::attempt([&] { parser.add_line(std::string(text.substr(0, end))); });
    if (!added) refuse("line ", line, ": ", added.error().what());
    text.remove_prefix(end);
    if (!text.empty()) text.remove_prefix(text.starts_with("\r\n") ? 2 : 1);
  }
  return parser.finish();
}

Trace read_trace(const std::string& path, std::uint32_t most_peers) {
  std::ifstream file(path, std::ios::binary);
  std::ostringstream text;
  if (file.peek() != EOF) text << file.rdbuf();
  if (!file.is_open() || file.bad()) detail::fail_errno("cannot read the trace " + path);
  Result<Trace> trace = detail::attempt([&] { return parse_trace(text.view(), most_peers); });
  if (!trace) refuse("trace ", path, ": ", trace.error().what());
  return *std::move(trace);
}

}  // namespace fablock::bench
