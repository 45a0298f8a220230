#include "dataset/import/node_id_list.h"

#include "dataset/input/feature_input.h"
#include "dataset/input/text_lines.h"

namespace halograph {
namespace {

// A dictionary sorts integer IDs, so any others keep their rows only as text.
bool has_sorted_integers(const NodeIdList& ids) {
  bool is_sorted = true;
  std::optional<int64_t> previous;
  ids.scan_ids([&](uint64_t /*line_number*/, std::string_view id) {
    const std::optional<int64_t> integer = parse_canonical_integer(id);
    is_sorted = is_sorted && integer > std::exchange(previous, integer);
  });
  return is_sorted;
}

}  // namespace

NodeIdList list_layout_ids(const std::filesystem::path& directory) {
  NodeIdList ids{directory, FeatureInput(directory, {}, "refuse").get_row_count()};
  if (std::filesystem::exists(directory / kNodeIdsFileName)) {
    ids.scan_ids = std::bind_front(scan_text_lines, directory / kNodeIdsFileName);
  }
  return ids;
}

NodeDictionary read_node_dictionary(const NodeIdList& ids, const ImportContext& context) {
  constexpr uint64_t kRowsPerCheck = 1 << 16;
  if (!ids.scan_ids) {
    return NodeDictionary::make_range(ids.node_count);
  }
  const std::filesystem::path path = ids.directory / kNodeIdsFileName;
  const bool has_text_ids = !has_sorted_integers(ids);
  NodeDictionary dictionary(has_text_ids);
  ids.scan_ids([&](uint64_t line_number, std::string_view id) {
    if (const uint64_t row = line_number - 1; row % kRowsPerCheck == 0) {
      const uint64_t count = std::min(kRowsPerCheck, ids.node_count - row);
      if (dictionary.estimate_peak_memory_bytes(has_text_ids ? 0 : count, has_text_ids ? count : 0) +
              Table::estimate_buffer_bytes(context) >
          context.memory_limit_bytes) {
        throw_error(
            ErrorCode::kResourceExhausted,
            "{}: {} of the {} node IDs fill the memory limit of {} MiB; raise --memory-limit, or pass arrays",
            path.native(), row + count, ids.node_count, context.memory_limit_bytes >> 20);
      }
      context.report_file_progress(path, static_cast<double>(row) / static_cast<double>(ids.node_count));
    }
    if (id.empty() || !dictionary.add_key(has_text_ids ? NodeKey{.text = id}
                                                       : NodeKey{parse_canonical_integer(id).value_or(0)})) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: line {} is empty or a duplicate, so no table can name its node; pass arrays",
                  path.native(), line_number);
    }
  });
  dictionary.finish_insertion();
  return dictionary;
}

}  // namespace halograph
