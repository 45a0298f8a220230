#include "dataset/staging_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>

namespace halograph {
namespace {

namespace fs = std::filesystem;

dev_t get_device(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    throw_system_error("stat", path.native());
  }
  return status.st_dev;
}

}  // namespace

StagingDirectory::StagingDirectory(const fs::path& output_directory, std::vector<std::string> file_names)
    : output_directory_(fs::weakly_canonical(fs::absolute(output_directory))),
      file_names_(std::move(file_names)) {
  if (!output_directory_.has_filename()) {
    output_directory_ = output_directory_.parent_path();
  }
  check_output_is_replaceable();
  partial_directory_ =
      output_directory_.parent_path() / fmt::format(".{}.partial", output_directory_.filename().native());
  try {
    lock_.emplace(partial_directory_);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kConflict) {
      throw;
    }
    throw_error(ErrorCode::kConflict, "another process is writing {}", output_directory_.native());
  }
  restore_previous_output();
  lock_->remove_entries();
  fs::create_directory(get_path());
  fs::create_directory(get_scratch_path());
}

StagingDirectory::~StagingDirectory() {
  try {
    restore_previous_output();
    lock_->remove_directory();
  } catch (const std::exception& error) {
    spdlog::warn("{} is not removed: {}", partial_directory_.native(), error.what());
  }
}

// Needed if publish_files has ended between its two renames.
void StagingDirectory::restore_previous_output() const {
  if (fs::exists(partial_directory_ / "previous") && !fs::exists(output_directory_)) {
    fs::rename(partial_directory_ / "previous", output_directory_);
  }
}

void StagingDirectory::check_output_is_replaceable() const {
  if (!fs::exists(output_directory_)) {
    return;
  }
  if (!fs::is_directory(output_directory_)) {
    throw_error(ErrorCode::kConflict, "output {} exists and is not a directory", output_directory_.native());
  }
  if (get_device(output_directory_) != get_device(output_directory_.parent_path())) {
    throw_error(
        ErrorCode::kConflict,
        "output {} is a mount point, which cannot be replaced; pass a directory inside it as --output",
        output_directory_.native());
  }
  const bool is_earlier_result = fs::exists(output_directory_ / file_names_[0]);
  for (const fs::directory_entry& entry : fs::directory_iterator(output_directory_)) {
    const std::string name = entry.path().filename();
    if (!is_earlier_result || std::ranges::count(file_names_, name) == 0) {
      throw_error(
          ErrorCode::kConflict,
          "output directory {} contains {}, which this command did not write; choose another --output",
          output_directory_.native(), name);
    }
  }
}

void StagingDirectory::publish_files() {
  for (const fs::directory_entry& entry : fs::directory_iterator(get_path())) {
    File(entry.path(), O_RDONLY).sync_to_disk();
  }
  sync_directory(get_path());
  check_output_is_replaceable();
  if (!fs::exists(output_directory_)) {
    fs::rename(get_path(), output_directory_);
  } else if (::renameat2(AT_FDCWD, get_path().c_str(), AT_FDCWD, output_directory_.c_str(),
                         RENAME_EXCHANGE) != 0) {
    // NFS has no atomic exchange.
    fs::rename(output_directory_, partial_directory_ / "previous");
    fs::rename(get_path(), output_directory_);
  }
  sync_directory(output_directory_.parent_path());
}

}  // namespace halograph
