// Lets a leader ask the other coordinators about their view of a dataset or an archive directory.
#pragma once

#include <optional>
#include <string>

#include "common/http_client.h"
#include "coordinator/api/dataset_tasks.h"
#include "coordinator/interfaces/coordinator_environment.h"
#include "net/http_server.h"

namespace halograph {

// Thread-safe. `options` must outlive it.
class DatasetProbe {
 public:
  explicit DatasetProbe(const CoordinatorOptions& options);

  // As CoordinatorEnvironment::can_others_read_dataset.
  bool can_others_read_dataset(const std::string& location, const std::string& expected_checksum);

  // As CoordinatorEnvironment::has_other_dataset_version.
  bool has_other_dataset_version(const std::string& path, const std::string& checksum,
                                 double min_modification_time);

  // As CoordinatorEnvironment::probe_archive.
  std::vector<bool> probe_archive(const ArchiveProbe& probe);

  // Returns nothing unless `request` is another coordinator's probe.
  std::optional<HttpResponse> handle_request(const HttpServerRequest& request);

 private:
  std::vector<bool> collect_answers(const std::string& path_and_query, const std::string& location);

  const CoordinatorOptions& options_;
  const std::string secret_;
  HttpClient client_;
  DatasetTasks tasks_{get_system_runtime()};
};

}  // namespace halograph
