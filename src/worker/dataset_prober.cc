#include "worker/dataset_prober.h"

#include <algorithm>

#include "common/error.h"
#include "common/text.h"
#include "dataset/manifest_reader.h"

namespace halograph {

void DatasetProber::update_probes(const proto::ProbeOrder& order, Duration interval,
                                  proto::ProbeErrors& errors) {
  std::map<std::string, uint64_t> request_numbers;
  for (const std::string& location : order.dataset_locations()) {
    request_numbers[location] = 0;
  }
  for (const proto::DatasetVersion& request : order.version_requests()) {
    request_numbers[request.location()] = request.request_number();
  }
  std::erase_if(probes_, [&](const auto& item) {
    return item.second.is_finished && !request_numbers.contains(item.first);
  });
  for (const auto& [location, request_number] : request_numbers) {
    update_probe(order, location, request_number, interval);
  }
  for (const std::string& location : order.dataset_locations()) {
    if (const std::string& error = probes_.at(location).result.error; !error.empty()) {
      (*errors.mutable_dataset_errors())[location] = error;
    }
  }
}

void DatasetProber::fill_heartbeat(const proto::ProbeOrder& order, proto::Heartbeat& heartbeat) const {
  for (const proto::DatasetVersion& request : order.version_requests()) {
    const Result& result = probes_.at(request.location()).result;
    proto::DatasetVersion& answer = *heartbeat.add_dataset_versions();
    answer.set_location(request.location());
    answer.set_request_number(result.request_number);
    answer.set_checksum(result.checksum);
    answer.set_modification_time(result.modification_time);
  }
}

void DatasetProber::update_probe(const proto::ProbeOrder& order, const std::string& location,
                                 uint64_t request_number, Duration interval) {
  const Instant now = environment_.runtime.get_time();
  Probe& probe = probes_[location];
  if (probe.is_finished) {
    probe.thread.reset();
    probe.result = probe.thread_result;
    probe.result.error = abbreviate_text(probe.result.error, kMaxErrorBytes);
  } else if (probe.thread && now >= probe.start_time + timeout_) {
    probe.result = {.error = fmt::format("open dataset {}: blocked for more than {:.3g} s", location,
                                         convert_to_seconds(timeout_)),
                    .request_number = request_number};
  }
  const bool lacks_answer = request_number != 0 && request_number != probe.result.request_number;
  if (probe.thread || (!lacks_answer && now < probe.start_time + interval)) {
    return;
  }
  probe.start_time = now;
  probe.is_finished = false;
  const std::vector<std::string> roots(order.dataset_roots().begin(), order.dataset_roots().end());
  probe.thread =
      environment_.runtime.start_thread("dataset-probe", [this, &probe, location, roots, request_number] {
        probe.thread_result = probe_dataset(location, roots);
        probe.thread_result.request_number = request_number;
        probe.is_finished = true;
        if (request_number != 0) {
          notify_answer_();
        }
      });
}

// A damaged copy passes, because only failed runs can show that every machine has the damage.
DatasetProber::Result DatasetProber::probe_dataset(const std::string& location,
                                                   const std::vector<std::string>& roots) const {
  try {
    // Every idle worker probes the datasets of all jobs, so their shard tables would fill the server's link.
    if (is_http_url(location)) {
      return {.checksum = probe_remote_dataset(location)};
    }
    const std::unique_ptr<Dataset> dataset = environment_.open_dataset(location, {.roots = roots});
    return {.checksum = dataset->get_info().checksum, .modification_time = dataset->read_modification_time()};
  } catch (const Error& error) {
    return {error.get_code() == ErrorCode::kCorruption ? "" : error.what()};
  } catch (const std::exception& error) {
    return {error.what()};
  }
}

}  // namespace halograph
