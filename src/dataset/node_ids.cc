#include "dataset/node_ids.h"

#include "dataset/format.h"

namespace halograph {

std::string NodeIdReader::read_next_id() {
  const uint64_t row = next_row_++;
  if (!dataset_.get_info().has_node_ids) {
    return std::to_string(row);
  }
  std::string node_id;
  while (true) {
    const size_t line_end = block_.find('\n', block_offset_);
    node_id.append(block_, block_offset_, line_end - block_offset_);
    if (line_end != std::string::npos) {
      block_offset_ = line_end + 1;
      return node_id;
    }
    block_ = dataset_.read_auxiliary_block(kNodeIdsFileName, next_block_index_++);
    block_offset_ = 0;
    if (block_.empty()) {
      throw_error(ErrorCode::kCorruption, "{} ends before row {}", kNodeIdsFileName, row);
    }
  }
}

}  // namespace halograph
