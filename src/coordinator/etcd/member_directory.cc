#include "coordinator/etcd/member_directory.h"

#include <fcntl.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/files.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMemberFileName = "members.json";
constexpr const char* kLearnerFileName = "learner";
constexpr uint64_t kMinFreeBytes = uint64_t{16} << 20;
// etcd preallocates its current log file and the next one.
constexpr uint64_t kPreallocatedLogBytes = 128'000'000;

}  // namespace

MemberDirectory::MemberDirectory(const fs::path& path) : current_path_(fs::absolute(path) / "current") {
  fs::create_directories(current_path_);
  sync_directory(path);
  sync_directory(path / "..");
}

MemberIds MemberDirectory::read_member_ids() const {
  const fs::path path = current_path_ / kMemberFileName;
  try {
    return fs::exists(path) ? nlohmann::json::parse(read_file(path)).get<MemberIds>() : MemberIds{};
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

void MemberDirectory::write_member_ids(const MemberIds& member_ids) const {
  // etcd does not sync the directory entries that lead to its log.
  sync_directory(get_data_path());
  const fs::path path = current_path_ / kMemberFileName;
  std::string text = nlohmann::json(member_ids).dump();
  try {
    write_file_atomically(path, text);
  } catch (const Error&) {
    if (!fs::exists(path)) {
      throw;
    }
    // A learner's promotion waits for this record, and etcd still works on a full disk. An overwrite needs no
    // space, and a torn one reads as no record.
    const File file(path, O_WRONLY);
    text.resize(std::max<size_t>(text.size(), file.get_size()), ' ');
    file.write_at(0, text);
    file.sync_to_disk();
  }
}

bool MemberDirectory::is_disk_full() const { return !has_space_for_bytes(0); }

bool MemberDirectory::has_space_for_bytes(uint64_t byte_count) const {
  std::error_code error;
  return fs::space(current_path_, error).available >= kMinFreeBytes + byte_count;
}

bool MemberDirectory::has_space_for_new_member() const {
  // The log of an earlier member is discarded first.
  const uint64_t log_bytes = fs::exists(get_data_path() / "member" / "wal") ? 0 : kPreallocatedLogBytes;
  return has_space_for_bytes(kMinFreeBytes + log_bytes);
}

std::error_code MemberDirectory::probe_write_access() const {
  const fs::path path = current_path_.parent_path() / "probe";
  std::error_code error;
  fs::create_directories(path, error);
  if (!error) {
    fs::remove(path, error);
  }
  return error;
}

bool MemberDirectory::has_learner_mark() const {
  return fs::exists(current_path_.parent_path() / kLearnerFileName);
}

void MemberDirectory::set_learner_mark(bool is_learner) const {
  const fs::path path = current_path_.parent_path() / kLearnerFileName;
  if (is_learner) {
    write_file_atomically(path, "");
  } else if (has_learner_mark() && fs::remove(path)) {
    sync_directory(path.parent_path());
  }
}

void MemberDirectory::discard_contents() const {
  const fs::path discarded_path = current_path_.parent_path() / "discarded";
  fs::remove_all(discarded_path);
  fs::create_directories(current_path_);
  fs::rename(current_path_, discarded_path);
  fs::create_directory(current_path_);
  sync_directory(current_path_.parent_path());
  fs::remove_all(discarded_path);
}

}  // namespace halograph
