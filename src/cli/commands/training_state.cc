#include "cli/commands/training_state.h"

#include "cli/cluster/cluster_directory.h"
#include "cli/json_files.h"
#include "cli/notice.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStateName = ".halograph";
constexpr const char* kSettingsName = "settings.json";
constexpr const char* kFinishedName = "finished";
constexpr const char* kClusterName = "cluster";
constexpr const char* kDatasetName = "dataset";
constexpr const char* kEarlierRunName = "earlier-run";
constexpr const char* kPendingBestExportName = "pending-best-export";
// In the dataset's directory.
constexpr const char* kKeepMarkerName = ".keep";

// Does nothing if `source_directory` has no such entry.
void move_entry(const char* name, const fs::path& source_directory, const fs::path& destination_directory) {
  if (fs::exists(source_directory / name)) {
    fs::remove_all(destination_directory / name);
    fs::rename(source_directory / name, destination_directory / name);
    sync_directory(destination_directory);
    sync_directory(source_directory);
  }
}

// The processes that lock the subdirectories end with the train that had locked `directory`, also on another
// host.
void remove_remote_claims(const fs::path& directory) {
  std::set<fs::path> claimed_directories;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    std::error_code ignored_error;
    for (fs::recursive_directory_iterator file(entry, ignored_error), end; file != end;
         file.increment(ignored_error)) {
      if (is_claim_name(file->path().filename().native())) {
        claimed_directories.insert(file->path().parent_path());
      }
    }
  }
  for (const fs::path& claimed_directory : claimed_directories) {
    for (const ClaimOwner& owner : list_live_claims(claimed_directory)) {
      if (!owner.is_local) {
        fs::remove(owner.path);
      }
    }
  }
}

}  // namespace

nlohmann::json read_run_settings(const fs::path& run_directory) {
  const fs::path path = run_directory / kStateName / kSettingsName;
  return fs::exists(path) ? read_json_file(path) : nlohmann::json::object();
}

TrainingState::TrainingState(const fs::path& run_directory)
    : directory_(run_directory / kStateName), lock_(directory_) {
  remove_remote_claims(directory_);
  restore_or_remove_earlier_run();
}

TrainingState::~TrainingState() {
  try {
    restore_or_remove_earlier_run();
    if (has_unfinished_job()) {
      lock_.remove_entries({kSettingsName, kClusterName, kDatasetName});
    } else if (fs::exists(get_dataset_directory() / kKeepMarkerName)) {
      lock_.remove_entries({kSettingsName, kFinishedName, kPendingBestExportName, kDatasetName});
    } else if (fs::exists(directory_ / kSettingsName)) {
      lock_.remove_entries({kSettingsName, kFinishedName, kPendingBestExportName});
    } else {
      lock_.remove_directory();
    }
  } catch (const std::exception& error) {
    print_notice("warning: temporary files stay in {}: {}", directory_.native(), error.what());
  }
}

fs::path TrainingState::get_cluster_directory() const { return directory_ / kClusterName; }

fs::path TrainingState::get_dataset_directory() const { return directory_ / kDatasetName; }

bool TrainingState::has_unfinished_job() const {
  return fs::exists(directory_ / kSettingsName) && !fs::exists(directory_ / kFinishedName) &&
         fs::exists(get_cluster_directory() / kClusterFileName);
}

std::optional<std::string> TrainingState::read_finished_job_id() const {
  const bool is_finished = fs::exists(directory_ / kSettingsName) && fs::exists(directory_ / kFinishedName);
  return is_finished ? std::optional(read_file(directory_ / kFinishedName)) : std::nullopt;
}

void TrainingState::begin_new_run() const {
  fs::create_directory(directory_ / kEarlierRunName);
  // If the earlier run returns, its cluster directory replaces the new one, so it must have one.
  fs::create_directory(get_cluster_directory());
  for (const char* name : {kSettingsName, kFinishedName, kClusterName}) {
    move_entry(name, directory_, directory_ / kEarlierRunName);
  }
}

void TrainingState::keep_dataset() const {
  write_file_atomically(get_dataset_directory() / kKeepMarkerName, "");
}

void TrainingState::adopt_new_dataset() const {
  if (fs::exists(directory_ / kEarlierRunName)) {
    move_entry(kDatasetName, directory_, directory_ / kEarlierRunName);
  }
  fs::remove_all(get_dataset_directory());
  fs::rename(get_new_dataset_directory(), get_dataset_directory());
}

void TrainingState::restore_or_remove_earlier_run() const {
  const fs::path earlier_directory = directory_ / kEarlierRunName;
  if (!fs::exists(directory_ / kSettingsName) && fs::exists(earlier_directory / kSettingsName)) {
    for (const char* name : {kDatasetName, kClusterName, kFinishedName, kSettingsName}) {
      move_entry(name, earlier_directory, directory_);
    }
  }
  fs::remove(earlier_directory / kSettingsName);
  fs::remove_all(earlier_directory);
}

void TrainingState::write_settings(const nlohmann::json& settings) const {
  write_json_file(directory_ / kSettingsName, settings);
  restore_or_remove_earlier_run();
}

void TrainingState::mark_finished(const std::string& job_id) const {
  write_file_atomically(directory_ / kFinishedName, job_id);
}

bool TrainingState::is_best_export_pending() const { return fs::exists(directory_ / kPendingBestExportName); }

void TrainingState::set_best_export_pending(bool is_pending) const {
  if (is_pending) {
    write_file_atomically(directory_ / kPendingBestExportName, "");
  } else {
    fs::remove(directory_ / kPendingBestExportName);
  }
}

void TrainingState::remove_cluster() const { fs::remove_all(get_cluster_directory()); }

void TrainingState::remove_run() const { fs::remove(directory_ / kSettingsName); }

}  // namespace halograph
