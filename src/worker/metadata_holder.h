// A worker's part in the restart rule of docs/design/metadata.md: its list of holders and its copy of the
// metadata.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>

#include "common/background_loop.h"
#include "worker/metadata_file.h"

namespace halograph {

// Of a MetadataHolder, in the worker's directory.
constexpr std::string_view kMetadataDirectoryName = "cluster";
constexpr std::string_view kHolderListPieceName = "machines";

// The list with the highest promised_term, if there is one. Throws if its file is unreadable or damaged.
std::optional<proto::HolderList> read_holder_list(FileSystem& file_system,
                                                  const std::filesystem::path& directory);

// Thread-safe; only the constructor blocks. Files are read and written in the background, and `notify_change`
// is then called. The references must outlive the holder.
class MetadataHolder {
 public:
  MetadataHolder(Runtime& runtime, FileSystem& file_system, std::filesystem::path directory,
                 std::function<void()> notify_change);

  // Takes holder_list, metadata_update and metadata_part_request.
  void apply_directive(proto::Directive& directive);

  proto::MetadataStatus get_status() const;

  // Adds the status if it has changed since the previous call, and a requested part once it has been read.
  void take_changes(proto::Heartbeat& heartbeat);

 private:
  Instant run_iteration();
  std::optional<StoredMetadataVersion> read_files();
  void answer_part_request(uint64_t part_index);
  void write_list(proto::HolderList list);
  void write_update(const proto::MetadataUpdate& update);
  void publish_status();

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::function<void()> notify_change_;

  // Used by loop_ only.
  MetadataFile file_;
  proto::MetadataStatus status_;
  bool has_written_copy_ = false;
  // Of the copy that a leader is fetching. The latest part is sent again after a reconnection.
  std::unique_ptr<MetadataCopyReader> copy_reader_;
  std::optional<proto::MetadataPart> latest_part_;

  mutable std::mutex mutex_;
  proto::MetadataStatus published_status_;
  bool is_status_changed_ = false;
  std::optional<proto::HolderList> pending_list_;
  std::optional<proto::MetadataUpdate> pending_update_;
  std::optional<uint64_t> requested_part_index_;
  std::optional<proto::MetadataPart> unsent_part_;

  BackgroundLoop loop_;
};

}  // namespace halograph
