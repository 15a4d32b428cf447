// Transactions and reads with no lock, for C.
#include "fablock/raw.hpp"

#include "c/boundary.hpp"
#include "platform/fail.hpp"

using namespace fablock;
using namespace fablock::c;

struct fablock_domain_reader : DomainReader {};
struct fablock_moment {
  Moment& moment;
};

namespace {

std::vector<Read> reads_at(const fablock_read_range* reads, size_t count) {
  std::vector<Read> all;
  for (const auto& [offset, into, size] : array(reads, count, "reads"))
    all.push_back({offset, array(static_cast<std::byte*>(into), size, "into")});
  return all;
}

int status_of(const Result<Seen>& result, fablock_seen* seen) {
  if (seen != nullptr) *seen = result ? fablock_seen{result->epoch, result->dirty} : fablock_seen{};
  return status(result);
}

template <class Reader>
int peek_in_steps(const Reader& reader, fablock_steps steps, void* context, int64_t timeout,
                  fablock_seen* seen) {
  required(steps, "steps");
  int answer = 0;
  const auto run = [&](Moment& moment) {
    fablock_moment handle{moment};
    answer = steps(&handle, context);
  };
  const int number = status_of(reader.peek(run, after(timeout)), seen);
  return number != 0 ? number : answer;
}

void add(Transaction& transaction, const fablock_step& step) {
  Guard& guard = held(step.guard);
  if (step.kind == FABLOCK_WRITE) {
    transaction.write(guard, step.at, bytes_at(step.data, step.size, "data"));
  } else if (step.kind == FABLOCK_APPEND) {
    transaction.append(guard, bytes_at(step.data, step.size, "data"));
  } else if (step.kind == FABLOCK_TRUNCATE) {
    transaction.truncate(guard, step.at == FABLOCK_TAIL ? bounds(guard)->tail : step.at);
  } else if (step.kind == FABLOCK_UNDER) {
    transaction.under(guard);
  } else {
    detail::fail(Errc::invalid_argument, step.kind, " is no kind of step");
  }
}

}  // namespace

int fablock_write_all(fablock_guard* guard, const fablock_write_range* writes, size_t count) {
  return boundary([&] {
    std::vector<Write> all;
    for (const auto& [offset, data, size] : array(writes, count, "writes"))
      all.push_back({offset, bytes_at(data, size, "data")});
    return status(held(guard).write_all(all));
  });
}

uint64_t fablock_write_limit(const fablock_domain* domain) {
  return domain != nullptr ? domain->write_limit() : 0;
}

int fablock_commit(const fablock_step* steps, size_t count, fablock_receipt* receipt) {
  return boundary([&] {
    *required(receipt, "receipt") = {};
    Transaction transaction;
    for (const fablock_step& step : array(steps, count, "steps")) add(transaction, step);
    const Receipt outcome = transaction.commit();
    *receipt = convert(outcome);
    return status(outcome);
  });
}

int fablock_peek(const fablock_domain* domain, const fablock_read_range* reads, size_t count, int64_t timeout,
                 fablock_seen* seen) {
  return boundary([&] {
    return status_of(required(domain, "domain")->peek(reads_at(reads, count), after(timeout)), seen);
  });
}

int fablock_peek_steps(const fablock_domain* domain, fablock_steps steps, void* context, int64_t timeout,
                       fablock_seen* seen) {
  return boundary([&] { return peek_in_steps(*required(domain, "domain"), steps, context, timeout, seen); });
}

int fablock_moment_read(fablock_moment* moment, const fablock_read_range* reads, size_t count,
                        fablock_seen* seen) {
  return boundary(
      [&] { return status_of(required(moment, "moment")->moment.read(reads_at(reads, count)), seen); });
}

int fablock_domain_reader_open(const char* region, const char* name, const fablock_open_options* options,
                               fablock_domain_reader** reader) {
  return create(reader, "reader", [&] {
    return DomainReader::open(required(region, "region"), required(name, "name"), convert(options));
  });
}

int fablock_domain_reader_peek(const fablock_domain_reader* reader, const fablock_read_range* reads,
                               size_t count, int64_t timeout, fablock_seen* seen) {
  return boundary([&] {
    return status_of(required(reader, "reader")->peek(reads_at(reads, count), after(timeout)), seen);
  });
}

int fablock_domain_reader_peek_steps(const fablock_domain_reader* reader, fablock_steps steps, void* context,
                                     int64_t timeout, fablock_seen* seen) {
  return boundary([&] { return peek_in_steps(*required(reader, "reader"), steps, context, timeout, seen); });
}

void fablock_domain_reader_close(fablock_domain_reader* reader) { delete reader; }
