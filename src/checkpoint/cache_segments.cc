#include "checkpoint/cache_segments.h"

#include <algorithm>

#include "checkpoint/manifest.h"

namespace halograph {
namespace {

constexpr size_t kMaxSegmentCount = 16;
// A manifest then lists no more pieces than that of the widest job.
constexpr size_t kMaxJobSegmentCount = 1000;

}  // namespace

size_t choose_segment_count(uint64_t cache_byte_count, size_t partition_count, uint64_t min_segment_bytes) {
  return std::max<size_t>(1, std::min<size_t>({cache_byte_count / min_segment_bytes, kMaxSegmentCount,
                                               kMaxJobSegmentCount / partition_count}));
}

std::string get_segment_name(std::string_view name, size_t index, size_t segment_count) {
  return segment_count == 1 ? std::string(name) : fmt::format("{}-{}-of-{}", name, index + 1, segment_count);
}

ByteView get_segment_payload(ByteView payload, size_t index, size_t segment_count) {
  const size_t offset = payload.size() * index / segment_count;
  return payload.substr(offset, payload.size() * (index + 1) / segment_count - offset);
}

bool is_cache_segment(const proto::Piece& piece) {
  return is_cache_piece(piece) && piece.name().find("-of-") != std::string::npos;
}

std::vector<const proto::Piece*> find_cache_pieces(const proto::Manifest& manifest, PartitionId partition) {
  const std::string name = get_cache_piece_name(partition);
  const std::string prefix = name + "-";
  const size_t listed_count = std::ranges::count_if(
      manifest.pieces(), [&](const proto::Piece& piece) { return piece.name().starts_with(prefix); });
  const size_t segment_count = std::clamp<size_t>(listed_count, 1, kMaxSegmentCount);
  std::vector<const proto::Piece*> pieces;
  for (size_t index = 0; index < segment_count; ++index) {
    pieces.push_back(find_piece(manifest, get_segment_name(name, index, segment_count)));
    if (pieces.back() == nullptr) {
      return {};
    }
  }
  // A reader allocates the whole cache once a holder has confirmed the size of one segment.
  const auto [smallest, largest] = std::ranges::minmax(pieces, {}, &proto::Piece::byte_count);
  return largest->byte_count() - smallest->byte_count() <= 1 ? pieces : std::vector<const proto::Piece*>();
}

}  // namespace halograph
