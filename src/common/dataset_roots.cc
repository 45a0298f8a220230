#include "common/dataset_roots.h"

#include <algorithm>
#include <vector>

#include "common/error.h"

namespace halograph {

bool is_below_root(const std::string& location, std::string root) {
  root.erase(root.find_last_not_of('/') + 1);
  return (location + "/").starts_with(root + "/");
}

std::filesystem::path require_path_below_roots(const std::filesystem::path& path,
                                               const std::filesystem::path& real_path,
                                               std::span<const std::string> roots) {
  if (std::ranges::any_of(roots, [&](const std::string& root) { return is_below_root(real_path, root); })) {
    return real_path;
  }
  // The file system of an unrelated root may be blocked, so those come last.
  std::vector<std::string> ordered_roots(roots.begin(), roots.end());
  std::ranges::stable_partition(ordered_roots,
                                [&](const std::string& root) { return is_below_root(path, root); });
  for (const std::string& root : ordered_roots) {
    std::error_code error;
    const std::filesystem::path real_root = std::filesystem::weakly_canonical(root, error);
    if (!error && is_below_root(real_path, real_root)) {
      return real_path == real_root ? std::filesystem::path(root)
                                    : root / real_path.lexically_relative(real_root);
    }
  }
  throw_error(ErrorCode::kPermissionDenied,
              "'{}' is not below the cluster's dataset_roots [{}] once links are resolved", path.native(),
              fmt::join(roots, ", "));
}

std::filesystem::path get_descriptor_path(const File& file) {
  return fmt::format("/proc/self/fd/{}", file.get_descriptor());
}

std::filesystem::path read_real_path(const File& file) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::read_symlink(get_descriptor_path(file), error);
  if (error) {
    throw_error(ErrorCode::kIo, "resolve {}: {}", file.get_path().native(), error.message());
  }
  return path;
}

}  // namespace halograph
