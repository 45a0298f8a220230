#include "checkpoint/archive_file_systems.h"

#include "checkpoint/confined_file_system.h"

namespace halograph {

std::shared_ptr<DeadlineFileSystem> ArchiveFileSystems::get_file_system(
    const std::filesystem::path& archive_directory, const std::vector<std::string>& roots) {
  const std::pair key(archive_directory, roots);
  std::erase_if(file_systems_, [&](const auto& entry) {
    return entry.first != key && entry.second.use_count() == 1 && !entry.second->has_overdue_operation();
  });
  std::shared_ptr<DeadlineFileSystem>& file_system = file_systems_[key];
  if (!file_system) {
    FileSystem& base =
        roots.empty()
            ? base_
            : *confined_file_systems_.emplace(roots, make_confined_file_system(roots)).first->second;
    file_system = std::make_shared<DeadlineFileSystem>(base, runtime_, timeout_);
  }
  return file_system;
}

}  // namespace halograph
