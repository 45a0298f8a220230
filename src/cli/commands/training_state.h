// RUN_DIR/.halograph: the settings of train's run and, until it has succeeded, its cluster and dataset.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "common/directory_lock.h"

namespace halograph {

// The settings of the run in `run_directory`, or an empty object if it has none.
nlohmann::json read_run_settings(const std::filesystem::path& run_directory);

// A run exists from when its settings are written. The destructor removes all that no later command needs.
class TrainingState {
 public:
  // Throws kConflict while another process trains in `run_directory`.
  explicit TrainingState(const std::filesystem::path& run_directory);
  TrainingState(const TrainingState&) = delete;
  TrainingState& operator=(const TrainingState&) = delete;
  ~TrainingState();

  std::filesystem::path get_cluster_directory() const;
  std::filesystem::path get_dataset_directory() const;
  // Where this command prepares its input, so that a refusal leaves the run's dataset as it is.
  std::filesystem::path get_new_dataset_directory() const { return directory_ / "new-dataset"; }
  std::filesystem::path get_id_directory() const { return directory_; }

  // Whether the cluster directory holds the training job, as opposed to nothing or an inference job.
  bool has_unfinished_job() const;

  // Present if the run has finished. Releases up to 0.2.0 recorded an empty ID.
  std::optional<std::string> read_finished_job_id() const;

  // Sets the earlier run aside. It returns, also after a crash, unless write_settings follows.
  void begin_new_run() const;

  // Keeps the run's dataset beyond its end, because it was a command's input.
  void keep_dataset() const;

  // Makes the new dataset that of the run.
  void adopt_new_dataset() const;

  void write_settings(const nlohmann::json& settings) const;
  void mark_finished(const std::string& job_id) const;
  // Whether the command that trained the run has yet to complete its --export-best.
  bool is_best_export_pending() const;
  void set_best_export_pending(bool is_pending) const;
  void remove_cluster() const;
  void remove_run() const;

 private:
  void restore_or_remove_earlier_run() const;

  const std::filesystem::path directory_;
  DirectoryLock lock_;
};

}  // namespace halograph
