// The piece files in one worker's directory, and the inventory that the worker reports of them.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "checkpoint/job_inventory.h"
#include "checkpoint/piece_writer.h"

namespace halograph {

struct StoredPiece {
  std::string job_id;
  proto::Piece piece;
};

// Thread-safe. A piece enters the inventory only once it is durable, and leaves it when a read finds its file
// missing or damaged; that read throws kNotFound. After any other read error the file stays, but is reported
// as unreadable until its checksum is verified again. `file_system` must outlive the store.
//
// Per job, the store also keeps the highest manifest and the highest generation that it has been given.
class ReplicaStore {
 public:
  // Lists the files in `directory` and removes temporary ones. `notify_change` is called, without a lock,
  // after each later change of the inventory.
  ReplicaStore(FileSystem& file_system, std::filesystem::path directory, std::function<void()> notify_change);

  std::unique_ptr<PieceWriter> create_writer(const std::string& job_id, const proto::Piece& piece);
  void commit_piece(const std::string& job_id, PieceWriter& writer);
  // `finish_block` is called every few megabytes, and may throw to cancel the write.
  void store_piece(const std::string& job_id, const EncodedPiece& encoded,
                   const std::function<void()>& finish_block = {});

  bool has_piece(const std::string& job_id, const proto::Piece& piece) const;
  // Verifies the checksum.
  Bytes read_payload(const std::string& job_id, const proto::Piece& piece);
  // The same, block by block. `get_buffer` returns get_payload_size(piece) bytes, and is called only if the
  // piece is stored. `finish_block` may throw kAborted.
  void read_payload(const std::string& job_id, const proto::Piece& piece,
                    const std::function<std::span<char>()>& get_buffer,
                    const std::function<void()>& finish_block);
  // Does not verify the checksum.
  Bytes read_range(const std::string& job_id, const proto::Piece& piece, uint64_t offset,
                   uint64_t byte_count);
  // Compares the checksum of the whole file, as the disk has it, and leaves no large piece in the page cache.
  void verify_checksum(const std::string& job_id, const proto::Piece& piece);
  // The same, but an unreadable piece stays so. Calls `finish_block` with the size of each block read.
  void scrub_piece(const std::string& job_id, const proto::Piece& piece,
                   const std::function<void(uint64_t)>& finish_block);
  void verify_size(const std::string& job_id, const proto::Piece& piece);

  // Looks again for the files that could not be listed at the start. flush_metadata adds them to the
  // inventory.
  void repeat_incomplete_listings();

  // Each ignores a value that is not higher than the current one. flush_metadata makes the values durable.
  void raise_manifest(const proto::Manifest& manifest);
  void raise_generation(const std::string& job_id, Generation generation);
  // Writes the job's manifest and generation unless their files are in the inventory, and repeats a sync of
  // its directory or a deletion that has failed.
  void flush_metadata(const std::string& job_id);

  // Deletes what `retention` allows. Ignores it if its saved_step is below the highest manifest's step, since
  // its author has then lost a commit.
  void apply_retention(const proto::Retention& retention);
  // Removes the surplus_pieces and the manifests of the revoked_commits of `retention` from the inventory
  // without I/O, so that no later heartbeat offers them to another leader. flush_metadata deletes their
  // files.
  void withdraw_released_files(const proto::Retention& retention);

  Generation get_highest_generation(const std::string& job_id) const;
  // Returns -1 without a manifest.
  Step get_highest_manifest_step(const std::string& job_id) const;
  std::optional<proto::Manifest> get_manifest(const std::string& job_id) const;

  proto::DiskSpace read_disk_space() const;

  std::vector<proto::StoredJob> get_inventory() const;
  // Sets stored_jobs and removed_job_ids to the changes of the inventory since the previous call.
  void take_inventory_changes(proto::Heartbeat& heartbeat);
  // The jobs for which flush_metadata may have work. A job is listed again after a change or a failed flush.
  std::set<std::string> take_unflushed_job_ids();

  // The files of the few jobs that changed last, and of the `job_count` jobs after `cursor`, which advances
  // and wraps around. Includes the files of manifests and generations.
  std::vector<StoredPiece> select_pieces_to_verify(std::string& cursor, size_t job_count) const;
  std::vector<StoredPiece> list_unreadable_pieces() const;

 private:
  struct Job {
    JobInventory inventory;
    // Files that may exist under a name that is not durable, because a sync of the directory failed.
    std::map<std::string, proto::Piece> unsynced_files;
    // Files that have left the inventory, but whose deletion is pending or failed.
    std::set<std::string> undeleted_files;
    bool has_durable_directory = false;
    // The latest listing of its directory has failed for some files, or for all.
    bool is_listing_incomplete = false;
    bool is_directory_unreadable = false;
    bool is_deleted = false;  // Its files are being removed.
  };

  void load_job(const std::string& job_id);
  // Adds the files that the inventory lacks to unsynced_files. Returns false if the directory is unreadable.
  bool list_job_files(const std::string& job_id);
  void replace_unreadable_directory(const std::string& job_id);
  // Adds the job's unsynced files to the inventory. Throws if the sync fails again.
  void sync_files(const std::string& job_id);
  void load_manifest(const std::string& job_id, const proto::Piece& piece);
  std::filesystem::path get_directory(const std::string& job_id) const;
  void create_job_directory(const std::string& job_id);
  // Runs `read_file` on the piece's path, and once more if it fails. The second error decides whether the
  // piece is discarded or becomes unreadable.
  void read_or_discard(const std::string& job_id, const proto::Piece& piece,
                       const std::function<void(const std::filesystem::path&)>& read_file);
  // Returns whether the piece changed its state.
  bool set_readable(const std::string& job_id, const proto::Piece& piece, bool is_readable);
  // Removes the selected pieces from the inventory, then deletes their files.
  void delete_pieces(const std::string& job_id,
                     const std::function<bool(const JobInventory&, const proto::Piece&)>& is_selected);
  void delete_file(const std::string& job_id, const std::string& file_name);
  void publish_change(const std::string& job_id);
  void write_metadata(const std::string& job_id);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  std::function<void()> notify_change_;
  std::atomic<uint64_t> writer_count_ = 0;
  mutable std::mutex mutex_;
  std::map<std::string, Job> jobs_;
  std::set<std::string> changed_job_ids_;
  std::set<std::string> unflushed_job_ids_;
  std::deque<std::string> recent_job_ids_;  // the latest change last
};

}  // namespace halograph
