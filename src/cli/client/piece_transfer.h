// Moves the pieces of a checkpoint between a cluster and the client, in bounded memory.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "checkpoint.pb.h"
#include "cli/client/api_client.h"
#include "common/checksum.h"

namespace halograph {

using ReportBytes = std::function<void(uint64_t byte_count)>;

// Reads one piece file of a job from its start to its end, from the workers that hold it or else through a
// coordinator. `client` must outlive it.
class PieceDownload {
 public:
  PieceDownload(ApiClient& client, std::string job_id, proto::Piece piece, ReportBytes report_bytes = {});

  uint64_t get_remaining_size() const { return piece_.byte_count() - read_byte_count_; }

  // Throws kCorruption past the end, or if the file's last chunk shows that its checksum is wrong. Throws
  // kNotFound if a later checkpoint has replaced the piece.
  Bytes read_bytes(uint64_t byte_count);

 private:
  void download_chunk();
  Bytes download_range(HttpByteRange range);
  std::string get_piece_url(std::string_view suffix) const;

  ApiClient& client_;
  std::string job_id_;
  proto::Piece piece_;
  ReportBytes report_bytes_;
  std::vector<std::string> worker_urls_;  // the first is in use
  ChecksumStream checksum_;
  Bytes chunk_;
  size_t chunk_offset_ = 0;
  uint64_t read_byte_count_ = 0;
};

// For a piece that fits in memory. Throws as PieceDownload does.
Bytes download_payload(ApiClient& client, const std::string& job_id, const proto::Piece& piece);

// The pieces of the model, node embeddings, caches and history: all that a job needs to continue.
std::vector<proto::Piece> get_restorable_pieces(const proto::Manifest& manifest);

// Calls `transfer_piece` for several pieces at a time. Shows a progress bar if they are large.
void transfer_pieces(std::span<const proto::Piece> pieces, std::string_view label,
                     const std::function<void(const proto::Piece&, const ReportBytes&)>& transfer_piece);

}  // namespace halograph
