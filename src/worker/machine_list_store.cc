#include "worker/machine_list_store.h"

#include <spdlog/spdlog.h>

#include "checkpoint/piece_reader.h"
#include "checkpoint/piece_writer.h"

namespace halograph {
namespace {

// The generation in the file's name is the list's version.
constexpr std::string_view kPieceName = "machines";

}  // namespace

proto::MachineList read_latest_list(FileSystem& file_system, const std::filesystem::path& directory) {
  proto::MachineList latest_list;
  for (const proto::Piece& piece : list_piece_files(file_system, directory)) {
    try {
      proto::MachineList list;
      if (list.ParseFromString(read_piece_payload(file_system, directory, piece)) &&
          list.version() > latest_list.version()) {
        latest_list = std::move(list);
      }
    } catch (const Error& error) {
      spdlog::warn("read the list of machines: {}", error.what());
    }
  }
  return latest_list;
}

MachineListStore::MachineListStore(Runtime& runtime, FileSystem& file_system, std::filesystem::path directory,
                                   std::function<void()> notify_write)
    : file_system_(file_system),
      directory_(std::move(directory)),
      notify_write_(std::move(notify_write)),
      list_(read_latest_list(file_system, directory_)),
      written_version_(list_.version()),
      loop_(runtime, "machine-list") {
  if (list_.version() == 0) {
    for (const proto::Piece& piece : list_piece_files(file_system_, directory_)) {
      if (piece.name() == kPieceName && piece.generation() > list_.version()) {
        list_.set_version(piece.generation());
        is_unreadable_ = true;
      }
    }
  }
  loop_.start_loop([this] {
    retry_failed_read();
    return write_list();
  });
}

void MachineListStore::set_list(const proto::MachineList& list) {
  const std::lock_guard lock(mutex_);
  if (is_unreadable_ || list.version() != list_.version() || list.cluster_id() != list_.cluster_id()) {
    if (list.cluster_id() != list_.cluster_id() || list.version() < written_version_) {
      written_version_ = 0;
    }
    list_ = list;
    is_unreadable_ = false;
    ++change_count_;
    loop_.wake_loop();
  }
}

proto::MachineList MachineListStore::get_list(bool includes_machines) const {
  const std::lock_guard lock(mutex_);
  proto::MachineList list = includes_machines ? list_ : proto::MachineList();
  list.set_written_version(written_version_);
  list.set_cluster_id(list_.cluster_id());
  list.set_version(list_.version());
  return list;
}

void MachineListStore::retry_failed_read() {
  std::unique_lock lock(mutex_);
  if (!is_unreadable_) {
    return;
  }
  lock.unlock();
  proto::MachineList list = read_latest_list(file_system_, directory_);
  lock.lock();
  if (!is_unreadable_) {
    return;
  }
  if (list.version() == 0) {
    throw_error(ErrorCode::kIo, "version={} of the list of machines in {} is unreadable", list_.version(),
                directory_.native());
  }
  list_ = std::move(list);
  written_version_ = list_.version();
  is_unreadable_ = false;
}

Instant MachineListStore::write_list() {
  std::unique_lock lock(mutex_);
  if (written_change_count_ == change_count_) {
    return kNoDeadline;
  }
  const uint64_t change_count = change_count_;
  const std::string cluster_id = list_.cluster_id();
  const EncodedPiece encoded = encode_piece(kPieceName, 0, list_.version(), list_.SerializeAsString());
  lock.unlock();
  create_durable_directory(file_system_, directory_);
  PieceWriter(file_system_, directory_, encoded.piece).write_encoded_piece(encoded);
  // The directory may also hold a user's files.
  remove_temporary_files(file_system_, directory_);
  for (const proto::Piece& piece : list_piece_files(file_system_, directory_)) {
    if (const std::string name = get_piece_file_name(piece);
        piece.name() == kPieceName && name != get_piece_file_name(encoded.piece)) {
      file_system_.remove_path(directory_ / name);
    }
  }
  written_change_count_ = change_count;
  lock.lock();
  if (cluster_id == list_.cluster_id() && encoded.piece.generation() <= list_.version()) {
    written_version_ = encoded.piece.generation();
  }
  lock.unlock();
  notify_write_();
  return kNoDeadline;
}

}  // namespace halograph
