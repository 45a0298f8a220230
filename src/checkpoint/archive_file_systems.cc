#include "checkpoint/archive_file_systems.h"

namespace halograph {

std::shared_ptr<FileSystem> ArchiveFileSystems::get_file_system(
    const std::filesystem::path& archive_directory) {
  std::erase_if(file_systems_, [&](const auto& entry) {
    return entry.first != archive_directory && entry.second.use_count() == 1 &&
           !entry.second->has_overdue_operation();
  });
  std::shared_ptr<DeadlineFileSystem>& file_system = file_systems_[archive_directory];
  if (!file_system) {
    file_system = std::make_shared<DeadlineFileSystem>(base_, runtime_, timeout_);
  }
  return file_system;
}

}  // namespace halograph
