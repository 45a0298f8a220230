#include "checkpoint/archive_marker.h"

#include "checkpoint/piece_file.h"
#include "common/error.h"

namespace halograph {
namespace {

std::string get_marker_file_name(std::string_view marker_id) {
  if (!is_valid_identifier(marker_id)) {
    throw_error(ErrorCode::kInvalidArgument, "marker_id is '{}', expected an identifier", marker_id);
  }
  return fmt::format(".halograph-archive-{}", marker_id);
}

}  // namespace

void create_archive_marker(FileSystem& file_system, const std::filesystem::path& directory,
                           std::string_view marker_id) {
  create_durable_directory(file_system, directory);
  file_system.create_file(directory / get_marker_file_name(marker_id))->sync_to_disk();
  file_system.sync_directory(directory);
}

bool has_archive_marker(FileSystem& file_system, const std::filesystem::path& directory,
                        std::string_view marker_id) {
  return file_system.get_file_size(directory / get_marker_file_name(marker_id)).has_value();
}

void require_archive_marker(FileSystem& file_system, const std::filesystem::path& directory,
                            std::string_view marker_id) {
  if (!marker_id.empty() && !has_archive_marker(file_system, directory, marker_id)) {
    throw_error(ErrorCode::kConflict,
                "{} lacks the marker {} of the job's submission; mount the shared file system on this "
                "machine, or create that empty file if you replaced the directory",
                directory.native(), get_marker_file_name(marker_id));
  }
}

}  // namespace halograph
