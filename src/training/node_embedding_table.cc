#include "training/node_embedding_table.h"

#include <bit>

#include "common/pages.h"

namespace halograph {
namespace {

constexpr std::string_view kPieceSubject = "a piece of node embeddings";

uint64_t count_payload_bytes(const NodeEmbeddingHeader& header) {
  return sizeof(header) +
         uint64_t{header.row_count} *
             (sizeof(InputNodeId) + sizeof(float) * header.width * std::popcount(header.array_flags));
}

template <typename Value>
std::vector<Value> read_values(ByteReader& reader, size_t count) {
  std::vector<Value> values(count);
  reader.read_bytes(count * sizeof(Value))
      .copy(reinterpret_cast<char*>(values.data()), count * sizeof(Value));
  return values;
}

}  // namespace

uint32_t NodeEmbeddingTable::get_array_flags() const {
  uint32_t flags = 0;
  for (size_t index = 0; index < arrays.size(); ++index) {
    flags |= arrays[index].empty() ? 0 : 1U << index;
  }
  return flags;
}

Bytes encode_node_embeddings(const NodeEmbeddingTable& table, uint32_t width) {
  const NodeEmbeddingHeader header = {.width = width,
                                      .row_count = static_cast<uint32_t>(table.nodes.size()),
                                      .array_flags = table.get_array_flags()};
  Bytes payload;
  reserve_large_bytes(payload, count_payload_bytes(header));
  ByteWriter writer(payload);
  writer.write_value(header);
  writer.write_bytes(view_bytes(table.nodes));
  for (const std::vector<float>& array : table.arrays) {
    writer.write_bytes(view_bytes(array));
  }
  return payload;
}

NodeEmbeddingHeader parse_node_embedding_header(ByteView bytes, uint64_t payload_byte_count, uint32_t width) {
  const auto header = ByteReader(bytes, kPieceSubject).read_value<NodeEmbeddingHeader>();
  if (header.version != NodeEmbeddingHeader().version || header.width != width ||
      header.array_flags >> kNodeEmbeddingArrayCount != 0 ||
      (header.row_count > 0 && !header.has_array(kTrainedEmbeddings)) ||
      count_payload_bytes(header) != payload_byte_count) {
    throw_error(ErrorCode::kCorruption,
                "{} has {} bytes, version={}, width={}, row_count={} and array_flags={}, expected version={} "
                "and node_embeddings={}",
                kPieceSubject, payload_byte_count, header.version, header.width, header.row_count,
                header.array_flags, NodeEmbeddingHeader().version, width);
  }
  return header;
}

NodeEmbeddingTable decode_node_embeddings(ByteView payload, uint32_t width) {
  const NodeEmbeddingHeader header = parse_node_embedding_header(payload, payload.size(), width);
  ByteReader reader(payload.substr(sizeof(header)), kPieceSubject);
  NodeEmbeddingTable table = {.nodes = read_values<InputNodeId>(reader, header.row_count)};
  for (size_t index = 0; index < table.arrays.size(); ++index) {
    table.arrays[index] =
        read_values<float>(reader, header.has_array(index) ? size_t{header.row_count} * width : 0);
  }
  return table;
}

NodeEmbeddingArray select_node_embedding_array(proto::ResultModel model, const proto::ModelState& state,
                                               uint32_t array_flags) {
  const NodeEmbeddingHeader header = {.array_flags = array_flags};
  if (model == proto::BEST_MODEL && state.best_step() != state.step()) {
    return kBestEmbeddings;
  }
  return model != proto::UNAVERAGED_MODEL && header.has_array(kAveragedEmbeddings) ? kAveragedEmbeddings
                                                                                   : kTrainedEmbeddings;
}

}  // namespace halograph
