#include "worker/metadata_holder.h"

#include <spdlog/spdlog.h>

#include "checkpoint/piece_reader.h"
#include "checkpoint/piece_writer.h"

namespace halograph {
namespace {

// The directory may also hold a user's files.
std::vector<proto::Piece> list_holder_list_files(FileSystem& file_system,
                                                 const std::filesystem::path& directory) {
  std::vector<proto::Piece> pieces = list_piece_files(file_system, directory);
  std::erase_if(pieces, [](const proto::Piece& piece) { return piece.name() != kHolderListPieceName; });
  return pieces;
}

bool is_same_message(const google::protobuf::MessageLite& left, const google::protobuf::MessageLite& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

}  // namespace

std::optional<proto::HolderList> read_holder_list(FileSystem& file_system,
                                                  const std::filesystem::path& directory) {
  std::optional<proto::HolderList> latest_list;
  for (const proto::Piece& piece : list_holder_list_files(file_system, directory)) {
    proto::HolderList list;
    if (!list.ParseFromString(read_piece_payload(file_system, directory, piece))) {
      throw_error(ErrorCode::kCorruption, "{} is not a list of holders", get_piece_file_name(piece));
    }
    list.DiscardUnknownFields();
    if (!latest_list || list.promised_term() > latest_list->promised_term()) {
      latest_list = std::move(list);
    }
  }
  return latest_list;
}

MetadataHolder::MetadataHolder(Runtime& runtime, FileSystem& file_system, std::filesystem::path directory,
                               std::function<void()> notify_change)
    : file_system_(file_system),
      directory_(std::move(directory)),
      notify_change_(std::move(notify_change)),
      file_(file_system, directory_),
      loop_(runtime, "metadata") {
  read_files();
  published_status_ = status_;
  loop_.start_loop([this] { return run_iteration(); });
}

void MetadataHolder::apply_directive(proto::Directive& directive) {
  const std::lock_guard lock(mutex_);
  const bool is_new_list = directive.has_holder_list() &&
                           !(pending_list_ && is_same_message(*pending_list_, directive.holder_list()));
  if (is_new_list) {
    pending_list_ = directive.holder_list();
  }
  if (directive.has_metadata_update()) {
    pending_update_ = std::move(*directive.mutable_metadata_update());
  }
  if (directive.has_metadata_part_request()) {
    requested_part_index_ = directive.metadata_part_request().index();
  }
  if (is_new_list || directive.has_metadata_update() || directive.has_metadata_part_request()) {
    loop_.wake_loop();
  }
}

proto::MetadataStatus MetadataHolder::get_status() const {
  const std::lock_guard lock(mutex_);
  return published_status_;
}

void MetadataHolder::take_changes(proto::Heartbeat& heartbeat) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_status_changed_, false)) {
    *heartbeat.mutable_metadata_status() = published_status_;
  }
  if (auto part = std::exchange(unsent_part_, std::nullopt)) {
    *heartbeat.mutable_metadata_part() = std::move(*part);
  }
}

// An exception repeats the iteration after a delay. Only then is a failed update reported, which limits the
// rate at which the leader sends it again.
Instant MetadataHolder::run_iteration() {
  std::unique_lock lock(mutex_);
  const std::optional<proto::HolderList> list = pending_list_;
  const std::optional<uint64_t> part_index = std::exchange(requested_part_index_, std::nullopt);
  lock.unlock();
  if (status_.has_unreadable_file()) {
    read_files();
  }
  publish_status();
  if (part_index) {
    answer_part_request(*part_index);
  }
  if (list) {
    write_list(*list);
  }
  lock.lock();
  if (list && pending_list_ && is_same_message(*list, *pending_list_)) {
    pending_list_.reset();
  }
  const std::optional<proto::MetadataUpdate> update = std::exchange(pending_update_, std::nullopt);
  lock.unlock();
  if (update) {
    write_update(*update);
  }
  if (status_.has_unreadable_file()) {
    throw_error(ErrorCode::kIo, "the metadata in {} is unreadable", directory_.native());
  }
  return kNoDeadline;
}

std::optional<StoredMetadataVersion> MetadataHolder::read_files() {
  const proto::MetadataHeader previous_header = status_.copy_header();
  status_.clear_has_damaged_file();
  status_.clear_has_unreadable_file();
  status_.clear_copy_header();
  const auto try_read = [&](const auto& read_file) -> decltype(read_file()) {
    try {
      return read_file();
    } catch (const Error& error) {
      spdlog::warn("read the metadata: {}", error.what());
      error.get_code() == ErrorCode::kCorruption ? status_.set_has_damaged_file(true)
                                                 : status_.set_has_unreadable_file(true);
      return std::nullopt;
    }
  };
  const auto read_list = [&] { return read_holder_list(file_system_, directory_); };
  std::optional<proto::HolderList> list = try_read(read_list);
  // One faulty read must not make the list look damaged, which halts a new store.
  if (status_.has_damaged_file()) {
    status_.clear_has_damaged_file();
    list = try_read(read_list);
  }
  if (list) {
    *status_.mutable_holder_list() = std::move(*list);
  }
  std::optional<StoredMetadataVersion> version = try_read([&] { return file_.read_version(); });
  if (version) {
    *status_.mutable_copy_header() = version->header;
  }
  if (!is_same_message(status_.copy_header(), previous_header)) {
    status_.set_is_continuous(false);
    // An open file that has lost records must not be continued.
    *status_.mutable_position() =
        version && !has_written_copy_ ? version->position : proto::MetadataPosition();
  }
  return version;
}

// Answers with part 0 unless `part_index` is that of the latest part or of the next one.
void MetadataHolder::answer_part_request(uint64_t part_index) {
  const bool is_repeated = latest_part_ && latest_part_->index() == part_index && part_index > 0;
  try {
    if (!is_repeated) {
      if (!copy_reader_ || !latest_part_ || latest_part_->index() + 1 != part_index) {
        part_index = 0;
        std::optional<StoredMetadataVersion> version = read_files();
        if (!version) {
          throw_error(ErrorCode::kNotFound, "{} has no copy of the metadata", directory_.native());
        }
        copy_reader_ = file_.open_copy(std::move(*version));
        publish_status();
      }
      proto::MetadataPart& part = latest_part_.emplace();
      part.set_index(part_index);
      *part.mutable_position() = copy_reader_->get_version().position;
      *part.mutable_update() = copy_reader_->read_next_part();
      if (part.update().has_header()) {
        copy_reader_.reset();
      }
    }
    const std::lock_guard lock(mutex_);
    unsent_part_ = latest_part_;
  } catch (const std::exception&) {
    copy_reader_.reset();
    latest_part_.reset();
    status_.set_failure_count(status_.failure_count() + 1);
    throw;
  }
  notify_change_();
}

void MetadataHolder::write_list(proto::HolderList list) {
  const proto::HolderList& stored_list = status_.holder_list();
  if (is_same_message(list, stored_list) ||
      (list.cluster_id() == stored_list.cluster_id() && list.promised_term() < stored_list.promised_term())) {
    return;
  }
  const EncodedPiece encoded =
      encode_piece(kHolderListPieceName, 0, list.promised_term(), list.SerializeAsString());
  create_durable_directory(file_system_, directory_);
  PieceWriter(file_system_, directory_, encoded.piece).write_encoded_piece(encoded);
  remove_temporary_files(file_system_, directory_);
  for (const proto::Piece& piece : list_holder_list_files(file_system_, directory_)) {
    if (const std::string name = get_piece_file_name(piece); name != get_piece_file_name(encoded.piece)) {
      file_system_.remove_path(directory_ / name);
    }
  }
  *status_.mutable_holder_list() = std::move(list);
  publish_status();
}

void MetadataHolder::write_update(const proto::MetadataUpdate& update) {
  const uint64_t min_term =
      std::max(status_.holder_list().promised_term(), status_.copy_header().version().term());
  if (update.end_position().version().term() < min_term ||
      (update.has_start_position() && !is_same_message(update.start_position(), status_.position()))) {
    return;
  }
  has_written_copy_ = true;
  copy_reader_.reset();
  latest_part_.reset();
  try {
    file_.write_update(update);
  } catch (const std::exception&) {
    status_.clear_position();
    status_.set_is_continuous(false);
    status_.set_failure_count(status_.failure_count() + 1);
    throw;
  }
  *status_.mutable_position() = update.end_position();
  if (update.has_header()) {
    *status_.mutable_copy_header() = update.header();
    status_.set_is_continuous(true);
    status_.clear_has_damaged_file();
    status_.clear_has_unreadable_file();
  }
  publish_status();
}

void MetadataHolder::publish_status() {
  std::unique_lock lock(mutex_);
  if (!is_same_message(published_status_, status_)) {
    published_status_ = status_;
    is_status_changed_ = true;
    lock.unlock();
    notify_change_();
  }
}

}  // namespace halograph
