// What `status`, `top` and `metrics` show: the table, and the mirrors, which can be seen even when it cannot.
#pragma once

#include "cli/mirrors.hpp"
#include "cli/screen.hpp"
#include "inspect/consumers.hpp"
#include "inspect/watch.hpp"

namespace fablock::cli {

// What takes more reads, and is left out unless it is asked for.
struct Extras {
  bool contents = false;
  bool fullest_fill = false;
  bool consumers = false;
};

struct Sight {
  std::string region;
  std::optional<inspect::Report> table{};
  std::string trouble{};  // Why there is no table.
  MirrorReports mirrors{};
  MachineReports machines{};
  inspect::Contents contents{};  // Of each of the table's domains.
  double fullest_fill = 0;       // Of the columns that can fill up.
  std::vector<inspect::ConsumerLag> consumers{};

  // Something has answered.
  bool reached() const;
  std::vector<std::string> draw(bool all, const RowLimits& limits) const;
  Json to_json(bool all) const;
};

// Its calls fail if the table cannot be read, unless a mirror is there to say why, or all are down.
class Viewer {
 public:
  explicit Viewer(RegionArguments region);

  void listen(std::chrono::nanoseconds length);
  // Rates are since the last look.
  Sight look();
  // The same, but a table that cannot be read is not tried again for a next look.
  Sight last_look(Extras extras);

 private:
  void find_mirrors();
  void follow_machines(const std::vector<std::string>& named);
  void open();
  void watch(const std::function<void()>& step);

  const std::string name_;
  RegionArguments arguments_;  // Its URL follows the mirrors' moves.
  std::optional<inspect::Region> region_;
  std::optional<inspect::Watch> watch_;
  std::string trouble_;
  MirrorReports mirrors_;
  MachineReports machines_;
};

// One look, with rates and silences measured over `window`.
Sight look_once(const RegionArguments& region, std::chrono::nanoseconds window, Extras extras = {});

}  // namespace fablock::cli
