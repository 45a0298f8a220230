#include "cli/export/staged_results.h"

#include <algorithm>

#include "checkpoint/checkpoint_directory.h"
#include "cli/export/node_results.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "common/checksum.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// Release 0.2.0 removed summary.json, moved the entries of this directory, and moved its summary.json last.
fs::path get_legacy_directory(const EntryReplacement& replacement) {
  return replacement.get_staging_directory() / "files";
}

void finish_publication(const EntryReplacement& replacement, const fs::path& output_directory) {
  replacement.finish_replacement();
  const fs::path legacy_directory = get_legacy_directory(replacement);
  if (fs::exists(legacy_directory / kSummaryFileName) && !fs::exists(output_directory / kSummaryFileName)) {
    replacement.replace_entries(legacy_directory, {});
  }
}

bool is_still_valid(const std::string& name, const ResultFiles& earlier, const std::string& job_id,
                    const std::string& weights_digest) {
  return earlier.belongs_to_job(job_id) &&
         (name == kExportedCheckpointName ||
          (earlier.weights_digest == weights_digest && std::ranges::count(kNodeFileNames, name) > 0));
}

bool has_only_results_of_job(const fs::path& directory, const std::string& job_id) {
  const ResultFiles files = find_result_files(directory);
  return files.belongs_to_job(job_id) &&
         get_system_file_system().list_directory(directory).size() == files.recorded_names.size();
}

}  // namespace

// The name is random, so that two processes share no directory on a file system without locks.
StagedResults::StagedResults(const fs::path& output_directory)
    : output_directory_(output_directory),
      replacement_(output_directory, kSummaryFileName),
      lock_(replacement_.get_staging_directory()),
      files_directory_(replacement_.get_staging_directory() /
                       ("files-" + encode_hex(generate_random_bytes(4)))) {}

// It delegates, so that the destructor runs after an exception.
StagedResults::StagedResults(const fs::path& output_directory, std::string job_id, bool overwrites)
    : StagedResults(output_directory) {
  job_id_ = std::move(job_id);
  overwrites_ = overwrites;
  finish_publication(replacement_, output_directory_);
  lock_.remove_entries();
  if (!overwrites_) {
    check_no_other_results(output_directory_, job_id_);
  }
  create_durable_directory(get_system_file_system(), files_directory_);
}

StagedResults::~StagedResults() {
  try {
    finish_publication(replacement_, output_directory_);
    lock_.remove_directory();
  } catch (const std::exception& error) {
    print_notice("warning: {} is kept for the next command: {}",
                 replacement_.get_staging_directory().native(), error.what());
  }
}

void StagedResults::publish_files(nlohmann::json summary) const {
  if (!overwrites_) {
    check_no_other_results(output_directory_, job_id_);
  }
  ResultFiles earlier = find_result_files(output_directory_);
  std::set<std::string> names = {kSummaryFileName};
  std::ranges::move(get_system_file_system().list_directory(files_directory_),
                    std::inserter(names, names.end()));
  for (const std::string& name : names) {
    earlier.recorded_names.erase(name);
    if (earlier.foreign_names.erase(name) > 0 && !overwrites_) {
      throw_foreign_result(output_directory_ / name);
    }
  }
  std::vector<std::string> outdated_names;
  for (const std::string& name : earlier.recorded_names) {
    if (is_still_valid(name, earlier, job_id_, summary.at("weights_digest"))) {
      names.insert(name);
    } else {
      outdated_names.push_back(name);
    }
  }
  const fs::path best_directory = output_directory_ / kBestDirectoryName;
  if (earlier.job_id != job_id_ && has_only_results_of_job(best_directory, earlier.job_id)) {
    outdated_names.emplace_back(kBestDirectoryName);
  } else if (const std::string id = find_result_files(best_directory).job_id; !id.empty() && id != job_id_) {
    earlier.foreign_names.insert(kBestDirectoryName);
  }
  summary[kResultFilesKey] = names;
  write_json_file(files_directory_ / kSummaryFileName, summary);
  replacement_.replace_entries(files_directory_, std::move(outdated_names));
  for (const std::string& name : earlier.foreign_names) {
    print_notice("warning: {} is kept, but is no part of the new results",
                 (output_directory_ / name).native());
  }
}

void restore_interrupted_results(const fs::path& directory) {
  const EntryReplacement replacement(directory, kSummaryFileName);
  if (!fs::exists(directory / kSummaryFileName) &&
      (replacement.is_unfinished() || fs::exists(get_legacy_directory(replacement) / kSummaryFileName))) {
    DirectoryLock lock(replacement.get_staging_directory());
    finish_publication(replacement, directory);
    lock.remove_directory();
  }
}

}  // namespace halograph
