#include "coordinator/etcd/member_directory.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <nlohmann/json.hpp>
#include <vector>

#include "common/files.h"
#include "etcd_log.pb.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;
using Record = proto::EtcdLogRecord;

constexpr const char* kMemberFileName = "members.json";
constexpr const char* kLearnerFileName = "learner";
constexpr uint64_t kMinFreeBytes = uint64_t{16} << 20;
// etcd preallocates its current log file and the next one.
constexpr uint64_t kPreallocatedLogBytes = 128'000'000;

uint32_t extend_crc32c(uint32_t checksum, ByteView bytes) {
  using Crc32c = boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true>;
  // Boost takes the initial remainder in unreflected bit order. The checksum of no bytes reflects and inverts
  // it.
  Crc32c crc(Crc32c(checksum).checksum());
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

// Each record follows a 64-bit header with its size in the low 56 bits and its padding in the next three.
class LogFileReader {
 public:
  explicit LogFileReader(const fs::path& path) : file_(path, O_RDONLY), file_size_(file_.get_size()) {}

  // Returns false at the preallocated zeros, a torn write or a wrong checksum.
  bool read_record(Record& record) {
    uint64_t header = 0;
    if (offset_ + sizeof(header) > file_size_) {
      return false;
    }
    file_.read_at(offset_, {reinterpret_cast<char*>(&header), sizeof(header)});
    offset_ += sizeof(header);
    const uint64_t byte_count = header & ((uint64_t{1} << 56) - 1);
    if (byte_count == 0 || byte_count > file_size_ - offset_) {
      return false;
    }
    Bytes bytes(byte_count, '\0');
    file_.read_at(offset_, bytes);
    offset_ += byte_count + ((header >> 56) & 7);
    if (!record.ParseFromString(bytes)) {
      return false;
    }
    checksum_ =
        record.type() == Record::CHECKSUM ? record.checksum() : extend_crc32c(checksum_, record.data());
    return checksum_ == record.checksum();
  }

 private:
  File file_;
  uint64_t file_size_;
  uint64_t offset_ = 0;
  uint32_t checksum_ = 0;
};

// Applies the records of one file to `log`. Returns whether it has an entry.
bool read_log_file(const fs::path& path, MemberLog& log) {
  LogFileReader reader(path);
  std::optional<LogPosition> last_entry;
  proto::EtcdLogMetadata metadata;
  proto::EtcdLogEntry entry;
  proto::EtcdLogSnapshot snapshot;
  for (Record record; reader.read_record(record);) {
    if (record.type() == Record::METADATA && metadata.ParseFromString(record.data())) {
      log.cluster_id = metadata.cluster_id();
      log.member_id = metadata.member_id();
    } else if (record.type() == Record::ENTRY && entry.ParseFromString(record.data())) {
      last_entry = {entry.term(), entry.index()};
    } else if (record.type() == Record::SNAPSHOT && snapshot.ParseFromString(record.data())) {
      log.position = std::max(log.position, {snapshot.term(), snapshot.index()});
    }
  }
  log.position = std::max(log.position, last_entry.value_or(LogPosition{}));
  return last_entry.has_value();
}

}  // namespace

MemberDirectory::MemberDirectory(const fs::path& path) : current_path_(fs::absolute(path) / "current") {
  fs::create_directories(current_path_);
  sync_directory(path);
  sync_directory(path / "..");
}

MemberLog MemberDirectory::read_log() const {
  const fs::path log_path = get_data_path() / "member" / "wal";
  std::vector<fs::path> paths;
  if (fs::exists(log_path)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(log_path)) {
      if (entry.path().extension() == ".wal") {
        paths.push_back(entry.path());
      }
    }
  }
  // A name starts with the file's sequence number, and the newest file may have no entry yet.
  std::ranges::sort(paths, std::greater<>());
  MemberLog log;
  for (const fs::path& path : paths) {
    if (read_log_file(path, log)) {
      break;
    }
  }
  return log;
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
