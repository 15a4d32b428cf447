// A run's events as a file, one JSON object a line. The first line describes the run and the last closes it.
#pragma once

#include <fstream>

#include "load/plan.hpp"
#include "report/report.hpp"

namespace fablock::bench {

// What all the parts of one run must agree on.
nlohmann::json shape_of(const Plan& plan);

class HistoryWriter {
 public:
  HistoryWriter(std::string path, const Plan& plan);

  void write(const Event& event);
  void close(const Totals& totals);

 private:
  void check();

  std::string path_;
  const Plan& plan_;
  std::ofstream file_;
};

// Both fail with Errc::invalid_argument, naming the file and line, unless it is a history of this plan.
// One that stops short, as when its machine was lost, is read as far as it goes.
void read_history(const std::string& path, const Plan& plan, Totals& totals,
                  const std::function<void(const Event&)>& take);
// The peers of the parts that have no whole history among these.
std::set<std::uint32_t> peers_missing_from(const std::vector<std::string>& paths, const Plan& plan);

}  // namespace fablock::bench
