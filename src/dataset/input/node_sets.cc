#include "dataset/input/node_sets.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <regex>

#include "common/checksum.h"
#include "common/random.h"
#include "dataset/format.h"
#include "dataset/input/edge_input.h"
#include "dataset/input/text_lines.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// Calls visit_value(index, value) for each element of an integer array, in the file's order.
template <typename VisitValue>
void scan_elements(const NpyReader& reader, const VisitValue& visit_value) {
  constexpr uint64_t kValuesPerRead = 1 << 16;
  const uint64_t element_count = reader.get_row_count() * reader.get_column_count();
  std::vector<int64_t> values;
  for (uint64_t index = 0; index < element_count;) {
    values.resize(std::min(kValuesPerRead, element_count - index));
    reader.read_elements(index, std::span(values));
    for (const int64_t value : values) {
      visit_value(index++, value);
    }
  }
}

void check_row_count(const fs::path& path, uint64_t row_count, uint64_t expected_count,
                     std::string_view row_noun) {
  if (row_count != expected_count) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} rows, expected one for each of the {} {}s",
                path.native(), row_count, expected_count, row_noun);
  }
}

// Calls visit_value(row, value) for a mask of shape [N], or for one mask of [N, S] or [S, N].
template <typename VisitValue>
void scan_mask(const NpyReader& reader, const LabelInput& labels, std::optional<uint32_t> split_index,
               const VisitValue& visit_value) {
  const uint64_t row_count = labels.get_row_count();
  const bool has_split_columns =
      reader.get_row_count() == row_count || reader.get_column_count() != row_count;
  if (has_split_columns) {
    check_row_count(reader.get_path(), reader.get_row_count(), row_count, labels.get_kind().row_noun);
  }
  const uint64_t split_count = has_split_columns ? reader.get_column_count() : reader.get_row_count();
  if (split_count != 1 && split_index.value_or(split_count) >= split_count) {
    throw_error(ErrorCode::kInvalidArgument, "{} holds {} splits; select one with --split-index, from 0",
                reader.get_path().native(), split_count);
  }
  const bool is_interleaved = has_split_columns != reader.get_header().is_fortran_order;
  scan_elements(reader, [&](uint64_t index, int64_t value) {
    if (split_count == 1 || (is_interleaved ? index % split_count : index / row_count) == split_index) {
      visit_value(is_interleaved ? index / split_count : index % row_count, value);
    }
  });
}

// Empty if the split has no file.
fs::path find_split_file(const fs::path& directory, std::initializer_list<const char*> split_names) {
  fs::path found_path;
  for (const char* split_name : split_names) {
    for (const char* form : {"index", "idx", "mask"}) {
      const fs::path path = directory / fmt::format("{}_{}.npy", split_name, form);
      if (!fs::exists(path)) {
        continue;
      }
      if (!found_path.empty()) {
        throw_error(ErrorCode::kInvalidArgument, "{} and {} define the same split; remove one of them",
                    found_path.native(), path.native());
      }
      found_path = path;
    }
  }
  return found_path;
}

// `paths` is indexed by Split.
void read_split_file(const std::array<fs::path, 4>& paths, Split split, const LabelInput& labels,
                     std::optional<uint32_t> split_index, LargeVector<Split>& splits) {
  const fs::path& path = paths[static_cast<size_t>(split)];
  const NpyReader reader(path);
  const bool is_mask = is_mask_file(reader);
  if (!is_mask && reader.get_row_count() > 0) {
    check_dtype_holds_node_ids(reader, splits.size());
  }
  const LabelKind& kind = labels.get_kind();
  const auto add_member = [&](uint64_t row, int64_t value) {
    const uint64_t member = is_mask ? row : value;
    std::string cause;
    if (is_mask && value == 0) {
      return;
    }
    if (is_mask && value != 1) {
      cause = fmt::format("mask value {} is not 0 or 1", value);
    } else if (member >= splits.size()) {
      cause = fmt::format("{} {} is not in the range from 0 to {}", kind.row_noun, value, splits.size() - 1);
    } else if (splits[member] == split) {
      cause = fmt::format("{} {} is listed twice; a mask needs dtype bool or a name that ends in _mask.npy",
                          kind.row_noun, member);
    } else if (splits[member] != Split::kNone) {
      cause = fmt::format("the splits overlap: {} {} is also in {}", kind.row_noun, member,
                          paths[static_cast<size_t>(splits[member])].filename().native());
    } else if (!labels.is_labeled(member)) {
      cause = fmt::format("{} {} has no label: {} {}", kind.row_noun, member, kind.file_name,
                          labels.has_labels() ? "has NaN or a negative class" : "is missing");
    } else {
      splits[member] = split;
      return;
    }
    throw_error(ErrorCode::kInvalidArgument, "{}: row {}: {}", path.native(), row, cause);
  };
  is_mask ? scan_mask(reader, labels, split_index, add_member) : scan_integers(reader, add_member);
}

}  // namespace

void scan_integers(const NpyReader& reader, const std::function<void(uint64_t, int64_t)>& visit_value) {
  if (reader.get_column_count() != 1) {
    throw_error(ErrorCode::kInvalidArgument, "{} has shape {}, expected one column",
                reader.get_path().native(), format_npy_shape(reader.get_header().shape));
  }
  scan_elements(reader, visit_value);
}

bool is_mask_file(const NpyReader& reader) {
  return reader.get_header().type.kind == NpyKind::kBool || reader.get_path().native().ends_with("_mask.npy");
}

void scan_node_id_hashes(const fs::path& directory, uint32_t node_count,
                         const std::function<void(uint32_t, uint64_t)>& visit_hash) {
  if (!fs::exists(directory / kNodeIdsFileName)) {
    for (uint32_t node = 0; node < node_count; ++node) {
      visit_hash(node, compute_hash(std::to_string(node)));
    }
    return;
  }
  scan_text_lines(directory / kNodeIdsFileName, [&](uint64_t line_number, std::string_view id) {
    if (line_number <= node_count) {
      visit_hash(line_number - 1, compute_hash(id));
    }
  });
}

void check_node_ids_are_distinct(const fs::path& directory, uint32_t node_count) {
  LargeVector<uint64_t> hashes;
  hashes.reserve(node_count);
  scan_node_id_hashes(directory, node_count,
                      [&](uint32_t /*node*/, uint64_t hash) { hashes.push_back(hash); });
  std::ranges::sort(hashes);
  // Distinct IDs rarely share a hash, so nearly always the first pass finds a duplicate.
  const fs::path path = directory / kNodeIdsFileName;
  for (auto hash = std::ranges::adjacent_find(hashes); hash != hashes.end();
       hash = std::adjacent_find(hash + 1, hashes.end())) {
    std::map<std::string, uint64_t> first_lines;
    scan_text_lines(path, [&](uint64_t line_number, std::string_view id) {
      if (compute_hash(id) != *hash) {
        return;
      }
      if (const auto [entry, is_new] = first_lines.emplace(id, line_number); !is_new) {
        throw_error(ErrorCode::kInvalidArgument, "{}: lines {} and {} have the same node ID, {:?}",
                    path.native(), entry->second, line_number, id.substr(0, 100));
      }
    });
  }
}

Split draw_split(uint64_t id_hash, std::optional<uint64_t> seed, const SplitPercentages& percentages) {
  const uint32_t percentile = seed ? convert_to_index(hash_keys(*seed, id_hash), 100) : 0;
  return percentile < percentages[0]                    ? Split::kTrain
         : percentile < percentages[0] + percentages[1] ? Split::kValidation
                                                        : Split::kTest;
}

LargeVector<Split> draw_splits(const fs::path& directory, const LabelInput& labels,
                               std::optional<uint64_t> seed) {
  LargeVector<Split> splits(labels.get_row_count(), Split::kNone);
  scan_node_id_hashes(directory, splits.size(), [&](uint32_t node, uint64_t id_hash) {
    if (labels.is_labeled(node)) {
      splits[node] = draw_split(id_hash, seed, kDefaultSplitPercentages);
    }
  });
  return splits;
}

LargeVector<Split> read_splits(const fs::path& directory, const LabelInput& labels,
                               std::optional<uint32_t> split_index, std::vector<std::string>& notes) {
  const std::array<fs::path, 4> paths = {fs::path(), find_split_file(directory, {"train"}),
                                         find_split_file(directory, {"valid", "val", "validation"}),
                                         find_split_file(directory, {"test"})};
  if (split_index && std::ranges::all_of(paths, [](const fs::path& path) {
        return path.empty() || NpyReader(path).get_column_count() == 1;
      })) {
    notes.emplace_back("warning: --split-index has no effect, because no mask holds several splits");
  }
  if (std::ranges::all_of(paths, &fs::path::empty)) {
    return {};
  }
  if (paths[static_cast<size_t>(Split::kTrain)].empty()) {
    throw_error(ErrorCode::kInvalidArgument, "{} has split files, but no train_index.npy or train_mask.npy",
                directory.native());
  }
  if (paths[static_cast<size_t>(Split::kValidation)].empty()) {
    notes.push_back(
        fmt::format("The input has no valid_index.npy or valid_mask.npy, so there are no validation {}s.",
                    labels.get_kind().row_noun));
  }
  LargeVector<Split> splits(labels.get_row_count(), Split::kNone);
  for (const Split split : {Split::kTrain, Split::kValidation, Split::kTest}) {
    if (!paths[static_cast<size_t>(split)].empty()) {
      read_split_file(paths, split, labels, split_index, splits);
    }
  }
  return splits;
}

LargeVector<uint32_t> read_assignment(const fs::path& path, uint32_t node_count) {
  LargeVector<uint32_t> parts(node_count);
  uint64_t row_count = 0;
  const auto add_part = [&](std::string_view unit, uint64_t position, int64_t part) {
    if (part < 0 || part >= kMaxRegionCount) {
      throw_error(ErrorCode::kInvalidArgument, "{}: {} {}: expected a part number from 0 to {}",
                  path.native(), unit, position, kMaxRegionCount - 1);
    }
    if (row_count < node_count) {
      parts[row_count] = part;
    }
    ++row_count;
  };
  if (path.extension() == ".npy") {
    scan_integers(NpyReader(path), [&](uint64_t row, int64_t part) { add_part("row", row, part); });
  } else {
    scan_text_lines(path, [&](uint64_t line_number, std::string_view line) {
      const size_t begin = line.find_first_not_of(" \t");
      if (begin == std::string_view::npos || line[begin] == '#') {
        return;
      }
      const char* const end = line.data() + line.find_last_not_of(" \t") + 1;
      int64_t part = -1;
      const bool is_integer = std::from_chars(line.data() + begin, end, part).ptr == end;
      add_part("line", line_number, is_integer ? part : -1);
    });
  }
  check_row_count(path, row_count, node_count, "node");
  return parts;
}

}  // namespace halograph
