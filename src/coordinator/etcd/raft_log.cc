#include "coordinator/etcd/raft_log.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>
#include <set>

#include "common/files.h"
#include "coordinator/etcd/store_position.h"
#include "etcd_log.pb.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;
using Record = proto::EtcdLogRecord;
using MemberChange = proto::EtcdMemberChange;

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
    if (record.type() != Record::CHECKSUM && record.checksum() != extend_crc32c(checksum_, record.data())) {
      return false;
    }
    checksum_ = record.checksum();
    valid_size_ = offset_;
    return true;
  }

  // Of the records that have been read.
  uint32_t get_checksum() const { return checksum_; }
  Bytes read_valid_bytes() const {
    Bytes bytes(valid_size_, '\0');
    file_.read_at(0, bytes);
    return bytes;
  }

 private:
  File file_;
  uint64_t file_size_;
  uint64_t offset_ = 0;
  uint64_t valid_size_ = 0;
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

// A name starts with the file's sequence number.
std::set<fs::path> list_log_files(const fs::path& data_path) {
  const fs::path log_path = data_path / "member" / "wal";
  std::set<fs::path> paths;
  if (fs::exists(log_path)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(log_path)) {
      if (entry.path().extension() == ".wal") {
        paths.insert(entry.path());
      }
    }
  }
  return paths;
}

// What an append needs to know of a log.
struct LogContents {
  uint64_t highest_term = 0;
  std::map<uint64_t, MemberChange> member_changes;  // by index
  Bytes last_file_bytes;
  uint32_t checksum = 0;
};

LogContents read_log_contents(const std::set<fs::path>& paths) {
  LogContents contents;
  proto::EtcdLogEntry entry;
  proto::EtcdLogState state;
  for (const fs::path& path : paths) {
    LogFileReader reader(path);
    for (Record record; reader.read_record(record);) {
      if (record.type() == Record::STATE && state.ParseFromString(record.data())) {
        contents.highest_term = std::max(contents.highest_term, state.term());
      } else if (record.type() == Record::ENTRY && entry.ParseFromString(record.data())) {
        // An entry replaces those from its index on.
        auto& changes = contents.member_changes;
        changes.erase(changes.lower_bound(entry.index()), changes.end());
        if (MemberChange change;
            entry.type() == proto::EtcdLogEntry::MEMBER_CHANGE && change.ParseFromString(entry.data())) {
          changes.emplace(entry.index(), change);
        }
      }
    }
    contents.last_file_bytes = reader.read_valid_bytes();
    contents.checksum = reader.get_checksum();
  }
  return contents;
}

void append_record(LogContents& contents, Record::Type type, const google::protobuf::MessageLite& message) {
  Record record;
  record.set_type(type);
  record.set_data(message.SerializeAsString());
  contents.checksum = extend_crc32c(contents.checksum, record.data());
  record.set_checksum(contents.checksum);
  const Bytes bytes = record.SerializeAsString();
  const uint64_t padding_size = (8 - bytes.size() % 8) % 8;
  const uint64_t header = bytes.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56);
  contents.last_file_bytes.append(reinterpret_cast<const char*>(&header), sizeof(header))
      .append(bytes)
      .append(padding_size, '\0');
}

}  // namespace

MemberLog read_raft_log(const fs::path& data_path) {
  const std::set<fs::path> paths = list_log_files(data_path);
  MemberLog log;
  // The newest file may have no entry yet.
  for (const fs::path& path : paths | std::views::reverse) {
    if (read_log_file(path, log)) {
      break;
    }
  }
  return log;
}

void replace_log_members(const fs::path& data_path, const std::vector<EtcdMember>& applied_members,
                         const EtcdMember& own_member, const EtcdMember& peer) {
  const std::set<fs::path> paths = list_log_files(data_path);
  LogPosition position = read_raft_log(data_path).position;
  LogContents contents = read_log_contents(paths);
  // This log may never get a quorum. One that another coordinator continues later must then outrank it.
  position.term = select_next_term(std::max(position.term, contents.highest_term));
  // The replay may have been unfinished, and has not applied the last entries. etcd ignores the removal of an
  // absent member.
  std::set<uint64_t> removed_ids;
  for (const EtcdMember& member : applied_members) {
    removed_ids.insert(member.id);
  }
  for (const auto& [index, change] : contents.member_changes) {
    // The member would exit at its own removal, so the new entries replace that.
    if (change.type() == MemberChange::REMOVE && change.member_id() == own_member.id) {
      position.index = index - 1;
      break;
    }
    removed_ids.insert(change.member_id());
  }
  removed_ids.erase(own_member.id);

  const auto append_change = [&](MemberChange::Type type, const EtcdMember& member) {
    MemberChange change;
    change.set_type(type);
    change.set_member_id(member.id);
    if (type != MemberChange::REMOVE) {
      change.set_context(
          nlohmann::json{{"id", member.id}, {"peerURLs", nlohmann::json::array({member.peer_url})}}.dump());
    }
    proto::EtcdLogEntry entry;
    entry.set_type(proto::EtcdLogEntry::MEMBER_CHANGE);
    entry.set_term(position.term);
    entry.set_index(++position.index);
    entry.set_data(change.SerializeAsString());
    append_record(contents, Record::ENTRY, entry);
  };
  // etcd refuses an address that another member has, so the addition comes last. Raft starts no election
  // while a committed change is not applied.
  for (const uint64_t id : removed_ids) {
    append_change(MemberChange::REMOVE, {.id = id});
  }
  append_change(MemberChange::UPDATE, own_member);
  append_change(MemberChange::ADD_VOTER, peer);
  proto::EtcdLogState state;
  state.set_term(position.term);
  state.set_commit_index(position.index);
  append_record(contents, Record::STATE, state);
  write_file_atomically(*paths.rbegin(), contents.last_file_bytes, /*mode=*/0600);
}

}  // namespace halograph
