#include "cli/client/piece_transfer.h"

#include <algorithm>

#include "checkpoint/piece_file.h"
#include "cli/progress_bar.h"
#include "common/byte_count.h"
#include "common/parallel.h"

namespace halograph {
namespace {

constexpr int kMaxParallelTransferCount = 8;
constexpr uint64_t kMinProgressBarBytes = uint64_t{64} << 20;

}  // namespace

PieceDownload::PieceDownload(ApiClient& client, std::string job_id, proto::Piece piece,
                             ReportBytes report_bytes)
    : client_(client),
      job_id_(std::move(job_id)),
      piece_(std::move(piece)),
      report_bytes_(std::move(report_bytes)),
      worker_urls_(client.get_json(get_piece_url("/urls")).at("urls").get<std::vector<std::string>>()) {}

std::string PieceDownload::get_piece_url(std::string_view suffix) const {
  return get_job_path(job_id_, fmt::format("/pieces/{}{}?step={}&generation={}", piece_.name(), suffix,
                                           piece_.step(), piece_.generation()));
}

Bytes PieceDownload::download_range(HttpByteRange range) {
  for (; !worker_urls_.empty(); worker_urls_.erase(worker_urls_.begin())) {
    if (auto bytes = client_.get_worker_client().send_request("GET", worker_urls_.front(), range)) {
      return std::move(*bytes);
    }
  }
  return client_.send_request(
      {.url =
           fmt::format("{}&offset={}&length={}&holder={}", get_piece_url(""), range.offset, range.byte_count,
                       client_.get_worker_client().get_damaged_download_count(piece_.checksum()))});
}

Bytes PieceDownload::read_bytes(uint64_t byte_count) {
  if (byte_count > get_remaining_size()) {
    throw_error(ErrorCode::kCorruption,
                "piece {} of job {} is truncated: byte_count={} exceeds the remaining {}", piece_.name(),
                job_id_, byte_count, get_remaining_size());
  }
  Bytes bytes;
  bytes.reserve(byte_count);
  while (bytes.size() < byte_count) {
    if (chunk_offset_ == chunk_.size()) {
      download_chunk();
    }
    const ByteView part = ByteView(chunk_).substr(chunk_offset_, byte_count - bytes.size());
    bytes += part;
    chunk_offset_ += part.size();
    read_byte_count_ += part.size();
  }
  return bytes;
}

void PieceDownload::download_chunk() {
  ChunkSizer& sizer = client_.get_download_sizer();
  const uint64_t byte_count = std::min(sizer.get_chunk_size(), get_remaining_size());
  const Instant start_time = get_system_runtime().get_time();
  chunk_ = download_range({read_byte_count_, byte_count});
  sizer.record_transfer(byte_count, get_system_runtime().get_time() - start_time);
  chunk_offset_ = 0;
  if (chunk_.size() != byte_count) {
    throw_error(ErrorCode::kCorruption, "piece {} of job {} gave {} bytes at offset {}, expected {}",
                piece_.name(), job_id_, chunk_.size(), read_byte_count_, byte_count);
  }
  checksum_.add_bytes(chunk_);
  if (byte_count == get_remaining_size() && checksum_.get_checksum() != piece_.checksum()) {
    if (worker_urls_.empty()) {
      client_.get_worker_client().record_damaged_download(piece_.checksum());
    } else {
      client_.get_worker_client().exclude_worker(worker_urls_.front());
    }
    throw_error(ErrorCode::kCorruption, "piece {} of job {} arrived with checksum {}, expected {}",
                piece_.name(), job_id_, checksum_.get_checksum(), piece_.checksum());
  }
  if (report_bytes_) {
    report_bytes_(byte_count);
  }
}

Bytes download_payload(ApiClient& client, const std::string& job_id, const proto::Piece& piece) {
  return decode_piece(piece, PieceDownload(client, job_id, piece).read_bytes(piece.byte_count()));
}

std::vector<proto::Piece> get_restorable_pieces(const proto::Manifest& manifest) {
  std::vector<proto::Piece> pieces;
  std::ranges::copy_if(manifest.pieces(), std::back_inserter(pieces), is_restorable_piece);
  return pieces;
}

void transfer_pieces(std::span<const proto::Piece> pieces, std::string_view label,
                     const std::function<void(const proto::Piece&, const ReportBytes&)>& transfer_piece) {
  uint64_t total_byte_count = 0;
  for (const proto::Piece& piece : pieces) {
    total_byte_count += piece.byte_count();
  }
  ProgressBar progress_bar;
  std::atomic<uint64_t> done_byte_count = 0;
  const ReportBytes report_bytes = [&](uint64_t byte_count) {
    const uint64_t done = done_byte_count += byte_count;
    if (total_byte_count >= kMinProgressBarBytes) {
      progress_bar.show_progress(
          label, done, total_byte_count,
          fmt::format("{} of {}", format_byte_count(done), format_byte_count(total_byte_count)));
    }
  };
  ThreadPool(std::min(kMaxParallelTransferCount, get_core_count()))
      .run_tasks(pieces.size(),
                 [&](size_t piece_index, int) { transfer_piece(pieces[piece_index], report_bytes); });
}

}  // namespace halograph
