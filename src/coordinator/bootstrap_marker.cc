#include "coordinator/bootstrap_marker.h"

#include <unistd.h>

#include "common/files.h"

namespace halograph {
namespace {

constexpr const char* kMarkerFileName = "bootstrap";

}  // namespace

void create_bootstrap_marker(const std::filesystem::path& credentials_directory) {
  write_file_atomically(credentials_directory / kMarkerFileName, "");
}

bool has_bootstrap_marker(const std::filesystem::path& credentials_directory) {
  return ::access(credentials_directory.c_str(), W_OK | X_OK) == 0 &&
         std::filesystem::exists(credentials_directory / kMarkerFileName);
}

void remove_bootstrap_marker(const std::filesystem::path& credentials_directory) {
  if (has_bootstrap_marker(credentials_directory)) {
    std::filesystem::remove(credentials_directory / kMarkerFileName);
    sync_directory(credentials_directory);
  }
}

}  // namespace halograph
