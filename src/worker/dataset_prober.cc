#include "worker/dataset_prober.h"

#include <algorithm>

#include "common/error.h"
#include "common/text.h"

namespace halograph {
namespace {

// A damaged copy passes, because only failed runs can show that every machine has the damage.
std::string find_dataset_error(const WorkerEnvironment& environment, const std::string& location,
                               const std::vector<std::string>& roots) {
  try {
    environment.open_dataset(location, {.roots = roots});
    return "";
  } catch (const Error& error) {
    return error.get_code() == ErrorCode::kCorruption ? "" : error.what();
  } catch (const std::exception& error) {
    return error.what();
  }
}

}  // namespace

void DatasetProber::update_probes(const proto::ProbeOrder& order, Duration interval,
                                  proto::ProbeErrors& errors) {
  std::erase_if(probes_, [&](const auto& item) {
    return item.second.is_finished && std::ranges::count(order.dataset_locations(), item.first) == 0;
  });
  const Instant now = environment_.runtime.get_time();
  const std::vector<std::string> roots(order.dataset_roots().begin(), order.dataset_roots().end());
  for (const std::string& location : order.dataset_locations()) {
    Probe& probe = probes_[location];
    if (probe.is_finished) {
      probe.thread.reset();
      probe.error = abbreviate_text(probe.thread_error, kMaxErrorBytes);
    } else if (probe.thread && now >= probe.start_time + timeout_) {
      probe.error = fmt::format("open dataset {}: blocked for more than {:.3g} s", location,
                                convert_to_seconds(timeout_));
    }
    if (!probe.thread && now >= probe.start_time + interval) {
      probe.start_time = now;
      probe.is_finished = false;
      probe.thread = environment_.runtime.start_thread("dataset-probe", [this, &probe, location, roots] {
        probe.thread_error = find_dataset_error(environment_, location, roots);
        probe.is_finished = true;
      });
    }
    if (!probe.error.empty()) {
      (*errors.mutable_dataset_errors())[location] = probe.error;
    }
  }
}

}  // namespace halograph
